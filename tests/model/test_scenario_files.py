import dataclasses
import gzip
import re
import subprocess
import sys
import tracemalloc

import msgspec
import numpy as np
import pytest

from relaytree.model import csv_table
from relaytree.model.errors import InputError
from relaytree.model.scenario import Fault
from relaytree.model.scenario_files import read_scenario, write_scenario
from relaytree.model.topology import Channel, Node, Site, Topology, Trunk
from relaytree.testbed.builtin_scenarios import load_scenario

FILES = {
    "sites": "site,local_delay_ms,local_price_per_mbps\ncloud,0.5,0.01\nMünchen,0.25,0.02\n",
    "nodes": "node,site,role,egress_mbps\norigin,cloud,origin,400\nedge-1,München,edge,200\nedge-2,München,edge,200\n",
    "trunks": "source_site,target_site,delay_ms,price_per_mbps,capacity_mbps\ncloud,München,4.5,0.55,100\n",
    "channels": "channel,origin,bitrate_kbps,fps,keyframe_interval_s,keyframe_ratio\nnews,origin,1500,29.97,2,5\n",
    "demand": "time_s,channel,edge,viewers\n0,news,edge-1,3\n1.5,news,edge-2,1\n2,news,edge-1,0\n",
    "faults": "time_s,action,target,duration_s\n1,cut,trunk:München/cloud,2.5\n2,kill,relay:busiest,\n",
}
EXPECTED_TOPOLOGY = Topology(
    sites=(Site("cloud", 0.5, 0.01), Site("München", 0.25, 0.02)),
    nodes=(Node("origin", 0, "origin", 400), Node("edge-1", 1, "edge", 200), Node("edge-2", 1, "edge", 200)),
    trunks=(Trunk(0, 1, 4.5, 0.55, 100),),
    channels=(Channel("news", 0, 1500, 29.97, 2, 5, 400),),
)
SPREADSHEET_FORMS = {
    "unchanged": lambda text: text,
    "byte_order_mark": lambda text: "\ufeff" + text,
    "crlf": lambda text: text.replace("\n", "\r\n"),
    "semicolons": lambda text: text.replace(",", ";"),
    "decimal_commas": lambda text: text.replace(",", ";").replace(".", ","),
    "tabs": lambda text: text.replace(",", "\t"),
    "spaces": lambda text: text.replace(",", " , "),
    "quotes": lambda text: re.sub(r"[^,\n]+", r'"\g<0>"', text),
    "header_case": lambda text: re.sub(r"^.*", lambda match: match[0].upper(), text),
    "empty_rows": lambda text: "\n" + text.replace("\n", "\n\n  \n,,\n"),
    "title_row": lambda text: "Network of January\n" + text,
    "unknown_column": lambda text: text.replace("\n", ",note\n"),
    "reversed_columns": lambda text: "\n".join(",".join(line.split(",")[::-1]) for line in text.splitlines()),
}


def write_files(directory, transform=lambda text: text, **replacements):
    for name, text in (FILES | replacements).items():
        (directory / f"{name}.csv").write_bytes(transform(text).encode())


def assert_expected_scenario(scenario):
    assert scenario.topology == EXPECTED_TOPOLOGY
    assert scenario.demand.tolist() == [(0, 0, 1, 3), (1.5, 0, 2, 1), (2, 0, 1, 0)]
    assert scenario.faults == (Fault(1, "cut", "trunk:München/cloud", 2.5), Fault(2, "kill", "relay:busiest", None))


@pytest.mark.parametrize("form", SPREADSHEET_FORMS)
def test_spreadsheet_forms_give_the_same_scenario(tmp_path, form):
    write_files(tmp_path, SPREADSHEET_FORMS[form])
    assert_expected_scenario(read_scenario(tmp_path))


def test_written_scenario_reads_back_unchanged(tmp_path):
    write_files(tmp_path)
    write_scenario(read_scenario(tmp_path), tmp_path)
    assert_expected_scenario(read_scenario(tmp_path))


def test_name_with_a_leading_equals_sign_is_written_as_text(tmp_path):
    write_files(tmp_path, lambda text: text.replace("news", "=1+1"))
    write_scenario(read_scenario(tmp_path), tmp_path)
    assert "\n'=1+1," in (tmp_path / "channels.csv").read_text()
    assert b"'=1+1" in gzip.decompress((tmp_path / "demand.csv.gz").read_bytes())
    assert read_scenario(tmp_path).topology.channels[0].name == "=1+1"


def test_duration_and_demand_snapshot(tmp_path):
    write_files(tmp_path)
    scenario = read_scenario(tmp_path)
    assert scenario.duration_s == 3.5
    assert scenario.get_demand_at(1.5)[["edge", "viewers"]].tolist() == [(1, 3), (2, 1)]
    assert scenario.get_demand_at(2)[["edge", "viewers"]].tolist() == [(2, 1)]


def test_demand_may_have_no_rows(tmp_path):
    write_files(tmp_path, demand="time_s,channel,edge,viewers")
    assert np.size(read_scenario(tmp_path).get_demand_at(0)) == 0


@pytest.mark.parametrize(
    ("name", "old", "new", "expected_message"),
    [
        ("sites", "0.25", "fast", "sites.csv:3: column 'local_delay_ms' has value 'fast': expected a number"),
        ("sites", "0.25", "nan", "sites.csv:3: column 'local_delay_ms' has value 'nan': expected a number"),
        ("sites", "München", "cloud", "sites.csv:3: column 'site' has value 'cloud': duplicate name, first on line 2"),
        ("nodes", "egress_mbps", "egress", "nodes.csv:1: column 'egress_mbps' is missing"),
        ("nodes", "origin,400", "origin,-1", "nodes.csv:2: column 'egress_mbps' has value '-1': expected a number fr"),
        ("nodes", "edge-2,München", "\n\nedge-2,Bonn", "nodes.csv:6: column 'site' has value 'Bonn': expected a site"),
        ("nodes", "origin,400", "origin", "nodes.csv:2: has 3 fields; expected 4"),
        ("trunks", "München", "cloud", "trunks.csv:2: column 'target_site' has value 'cloud': expected a site other"),
        ("channels", "news,origin", "news,edge-1", "channels.csv:2: column 'origin' has value 'edge-1': expected a"),
        ("channels", "news,", "..,", "channels.csv:2: column 'channel' has value '..': cannot be part of a URL"),
        ("channels", "1500", "900000", "channels.csv:2: column 'bitrate_kbps' has value '900000': gives keyframes"),
        ("demand", "2,news", "1,news", "demand.csv:4: column 'time_s' has value '1': earlier than the previous row"),
        ("demand", "edge-2,1", "origin,1", "demand.csv:3: column 'edge' has value 'origin': expected a node with role"),
        ("demand", "edge-2,1", "edge-2,1.5", "demand.csv:3: column 'viewers' has value '1.5': expected an integer"),
        ("faults", "cut", "kill", "faults.csv:2: column 'target' has value 'trunk:München/cloud': expected node:"),
        ("faults", "kill", "cut", "faults.csv:3: column 'target' has value 'relay:busiest': action 'cut' expects"),
        ("faults", "kill", "slow", "faults.csv:3: column 'level' has value '': actions 'slow' and 'throttle' expect"),
        ("faults", "kill,relay:busiest", "throttle,planner:all", "value 'planner:all': action 'throttle' expects"),
    ],
)
def test_error_names_file_line_column_and_cause(tmp_path, name, old, new, expected_message):
    write_files(tmp_path, **{name: FILES[name].replace(old, new)})
    with pytest.raises(InputError, match=re.escape(expected_message)):
        read_scenario(tmp_path)


def test_thousands_separator_is_not_read_as_a_decimal_point(tmp_path):
    write_files(tmp_path, channels=FILES["channels"].replace(",", ";").replace("1500", "1.500"))
    with pytest.raises(InputError, match=r"'1\.500': ambiguous separator"):
        read_scenario(tmp_path)


def test_other_encoding_is_refused(tmp_path):
    write_files(tmp_path)
    (tmp_path / "sites.csv").write_bytes(FILES["sites"].encode("cp1252"))
    with pytest.raises(InputError, match=r"sites\.csv:3: is not UTF-8"):
        read_scenario(tmp_path)


def test_size_limit_applies_after_decompression(tmp_path, monkeypatch):
    write_files(tmp_path)
    (tmp_path / "demand.csv").unlink()
    (tmp_path / "demand.csv.gz").write_bytes(gzip.compress(FILES["demand"].encode() + b"\n" * 5000))
    monkeypatch.setattr(csv_table, "MAX_FILE_SIZE_BYTES", 4096)
    with pytest.raises(InputError, match="larger than the limit of 4096 bytes"):
        read_scenario(tmp_path)


def test_small_file_does_not_allocate_the_size_limit(tmp_path):
    write_files(tmp_path)
    tracemalloc.start()
    try:
        read_scenario(tmp_path)
        _, peak_size_bytes = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert peak_size_bytes < 64 << 20


def test_bad_input_exits_with_status_2(tmp_path):
    write_files(tmp_path, sites="")
    arguments = [sys.executable, "-m", "relaytree", "plan", tmp_path, "--output", tmp_path / "plan.json"]
    result = subprocess.run(arguments, capture_output=True, text=True)
    assert result.returncode == 2
    assert "sites.csv:1: column 'site' is missing" in result.stderr


@pytest.mark.parametrize("address", ["10.0.0..5:7000", "10.0.0.5:0"])
def test_unusable_node_address_is_rejected(tmp_path, address):
    write_files(tmp_path, nodes=f"node,site,role,egress_mbps,address\norigin,cloud,origin,400,{address}\n")
    with pytest.raises(InputError, match=re.escape(f"nodes.csv:2: column 'address' has value '{address}'")):
        read_scenario(tmp_path)


def test_headers_in_words_and_capitalized_keywords_give_the_same_scenario(tmp_path):
    scenario = load_scenario("curlew-24")
    channels = tuple(msgspec.structs.replace(channel, delay_bound_ms=300.0) for channel in scenario.topology.channels)
    topology = msgspec.structs.replace(scenario.topology, channels=channels)
    write_scenario(dataclasses.replace(scenario, topology=topology), tmp_path)
    for name, old_text, new_text in (
        ("channels.csv", "delay_bound_ms", "Delay bound (ms)"),
        ("nodes.csv", ",edge,", ",Edge,"),
        ("faults.csv", ",kill,", ",Kill,"),
    ):
        (tmp_path / name).write_text((tmp_path / name).read_text().replace(old_text, new_text))
    result = read_scenario(tmp_path)
    assert (result.topology, result.faults) == (topology, scenario.faults)


@pytest.mark.parametrize(("name", "message"), [("origin", "other than origin"), ("edge-1", "role"), ("x", "role")])
def test_invalid_backup_origin_is_rejected(tmp_path, name, message):
    header = "channel,origin,bitrate_kbps,fps,keyframe_interval_s,keyframe_ratio,backup_origin"
    write_files(tmp_path, channels=f"{header}\nnews,origin,1500,30,2,5,{name}\n")
    with pytest.raises(InputError, match=f"channels.csv:2: column 'backup_origin' .*{message}"):
        read_scenario(tmp_path)


def format_channels(*rows):
    header = "channel,origin,bitrate_kbps,fps,keyframe_interval_s,keyframe_ratio,program,priority\n"
    return header + "".join(f"{name},origin,1500,30,2,5,{program},{priority}\n" for name, program, priority in rows)


@pytest.mark.parametrize("form", SPREADSHEET_FORMS)
def test_programs_and_priorities_are_read_and_written(tmp_path, form):
    channels = format_channels(("news", "=live", 7), ("news-sd", "=live", ""), ("shopping", "", -2))
    write_files(tmp_path, SPREADSHEET_FORMS[form], channels=channels)
    scenario = read_scenario(tmp_path)
    values = [(channel.program, channel.priority) for channel in scenario.topology.channels]
    assert values == [("=live", 7), ("=live", 0), (None, -2)]
    write_scenario(scenario, tmp_path / "copy")
    assert read_scenario(tmp_path / "copy").topology == scenario.topology


def test_renditions_with_different_origins_are_rejected(tmp_path):
    channels = format_channels(("high", "sport", 0), ("low", "sport", 0)).replace("low,origin", "low,other")
    write_files(tmp_path, nodes=FILES["nodes"] + "other,cloud,origin,400\n", channels=channels)
    with pytest.raises(InputError, match="expected the origin and backup_origin of the program's first channel"):
        read_scenario(tmp_path)


@pytest.mark.parametrize(
    ("program", "priority", "message"),
    [
        ("sports", 0, "column 'program' has value 'sports': expected a name that no channel has"),
        ("..", 0, "column 'program' has value '..': cannot be part of a URL"),
        ("x" * 101, 0, "column 'program' .*over 100 characters"),
        ("", 1.5, "column 'priority' has value '1.5': expected an integer"),
        ("", "high", "column 'priority' has value 'high': expected a number"),
        ("", "1e30", "column 'priority' has value '1e30': expected a number from -1000000000 to 1000000000"),
    ],
)
def test_invalid_program_or_priority_is_rejected(tmp_path, program, priority, message):
    write_files(tmp_path, channels=format_channels(("news", program, priority), ("sports", "", 0)))
    with pytest.raises(InputError, match=f"channels.csv:2: {message}"):
        read_scenario(tmp_path)
