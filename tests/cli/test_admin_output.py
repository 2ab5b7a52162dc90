from relaytree.cli.admin_output import print_records


def test_table_aligns_wide_characters_and_keeps_markup(capsys) -> None:
    print_records([{"name": "東京", "cost": -1e-9}, {"name": "[b]x", "cost": 1234.5}, {"name": "a", "cost": None}])
    assert capsys.readouterr().out.splitlines() == ["name  cost", "東京  0.0000", "[b]x  1,234.50", "a     -"]
