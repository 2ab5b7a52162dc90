"""A file is read whole, or refused with its line."""

import re
import tracemalloc

import pytest

from relaytree.model.errors import InputError
from relaytree.model.scenario_files import read_scenario
from tests.model.test_scenario_files import FILES, write_files

CHANNEL_HEADER = FILES["channels"].splitlines()[0]
TRUNK_HEADER, TRUNK_ROW = FILES["trunks"].splitlines()
NAMES = "news", "sport", "films", "music"


def write_notes(directory, notes, terminator="\n", is_last=True):
    rows = [CHANNEL_HEADER, *(f"{name},origin,1500,25,2,5" for name in NAMES)]
    lines = [f"{row},{note}" if is_last else f"{note},{row}" for row, note in zip(rows, notes, strict=True)]
    write_files(directory, lambda text: text.replace("\n", terminator), channels="\n".join(lines))


@pytest.mark.parametrize("is_last", [True, False])
@pytest.mark.parametrize("terminator", ["\n", "\r\n", "\r"])
@pytest.mark.parametrize(
    ("notes", "line_number"),
    [
        (['"note', "a", "b", "c", "d"], 1),
        (["note", '"Late news', "b", "c", "d"], 2),
        (["note", "a", '"', '"', "d"], 3),
        (["note", "a", '"', "c", '"'], 3),
        (["note", '"Late news', "b", '"Old" films', "d"], 2),
        (["note", '"two\nlines"', "b", "c", '"d'], 6),
    ],
)
def test_unpaired_quotation_mark_is_refused_with_its_line(tmp_path, notes, line_number, terminator, is_last):
    write_notes(tmp_path, notes, terminator, is_last)
    with pytest.raises(InputError, match=rf"channels\.csv:{line_number}: .*quotation mark"):
        read_scenario(tmp_path)


def test_unclosed_quotation_mark_in_a_large_file_is_refused_with_its_line(tmp_path):
    rows = '0,news,edge-1,3,\n0,news,edge-1,3,"peak\n' + "0,news,edge-1,3,\n" * 200_000
    write_files(tmp_path, demand=f"time_s,channel,edge,viewers,note\n{rows}")
    with pytest.raises(InputError, match=r"demand\.csv:3: .*quotation mark"):
        read_scenario(tmp_path)


@pytest.mark.parametrize("is_last", [True, False])
def test_notes_with_line_breaks_and_quotation_marks_are_ignored(tmp_path, is_last):
    write_notes(tmp_path, ["note", '"late, early\n\nand, at noon"', '5" disks', '""""', '"Old" songs'], is_last=is_last)
    assert tuple(channel.name for channel in read_scenario(tmp_path).topology.channels) == NAMES


@pytest.mark.parametrize("preceding_line_count", [0, 30])
def test_long_line_is_refused_without_splitting_it(tmp_path, preceding_line_count):
    lines = ["time_s,channel,edge,viewers\n", *["0,news,edge-1,3\n"] * 29][:preceding_line_count]
    write_files(tmp_path, demand="".join(lines) + '[10,"c0","m0-0",5],' * 200_000)
    tracemalloc.start()
    try:
        with pytest.raises(InputError, match=rf"demand\.csv:{preceding_line_count + 1}: is longer than"):
            read_scenario(tmp_path)
        assert tracemalloc.get_traced_memory()[1] < 20 << 20
    finally:
        tracemalloc.stop()


def read_trunk(directory, header, value):
    write_files(directory, trunks=f"{TRUNK_HEADER},{header}\n{TRUNK_ROW},".replace(",", ";") + value)
    return read_scenario(directory).topology.trunks[0]


@pytest.mark.parametrize("value", ["2\u00a0500", "2\u202f500", "2\u2009500", "1 050", "1000,2500", "1000,500", "10,25"])
def test_ambiguous_lease_sizes_are_refused(tmp_path, value):
    with pytest.raises(InputError, match=re.escape(f"trunks.csv:2: column 'lease_sizes_mbps' has value {value!r}")):
        read_trunk(tmp_path, "lease_sizes_mbps", value)


def test_lease_sizes_may_have_decimal_commas(tmp_path):
    trunk = read_trunk(tmp_path, "lease_sizes_mbps", "0,25 2,5 155,52 2500,00")
    assert trunk.lease_sizes_mbps == (0.25, 2.5, 155.52, 2500)


def test_thousands_separator_of_a_negative_number_is_ambiguous(tmp_path):
    write_files(tmp_path, channels=f"{CHANNEL_HEADER},priority\nnews,origin,1500,25,2,5,-1.000".replace(",", ";"))
    with pytest.raises(InputError, match=r"'-1\.000': ambiguous separator"):
        read_scenario(tmp_path)


@pytest.mark.parametrize("header", ["Committed (Mbit/s)", "Committed [Mbps]", "committedMbps"])
def test_spelling_of_a_unit_makes_no_difference(tmp_path, header):
    assert read_trunk(tmp_path, header, "50").committed_mbps == 50


@pytest.mark.parametrize("delimiter", ",;\t")
@pytest.mark.parametrize("title", ["", "Channels,,,,,\n", "Curlew, all channels, January\n"])
def test_row_above_the_header_is_refused_with_its_line(tmp_path, delimiter, title):
    """XC1: the header was sorted with the rows."""
    rows = [CHANNEL_HEADER, *(f"{name},origin,1500,25,2,5" for name in ("arts", *NAMES))]
    write_files(tmp_path, channels=(title + "\n".join(rows)).replace(",", delimiter))
    assert len(read_scenario(tmp_path).topology.channels) == 5
    write_files(tmp_path, channels=(title + "\n".join(sorted(rows))).replace(",", delimiter))
    with pytest.raises(InputError, match=rf"channels\.csv:{1 + bool(title)}: .* above the header"):
        read_scenario(tmp_path)


def test_row_above_the_header_is_refused_although_it_omits_optional_columns(tmp_path):
    write_files(tmp_path, channels=f"arts,origin,1500,25,2,5\n{CHANNEL_HEADER},priority\nnews,origin,1500,25,2,5,1")
    with pytest.raises(InputError, match=r"channels\.csv:1: .* above the header"):
        read_scenario(tmp_path)


@pytest.mark.parametrize("header", ["Backup origin (optional)", "Priority [0-9]", "program(name)"])
def test_optional_column_with_a_note_in_brackets_is_refused(tmp_path, header):
    write_files(tmp_path, channels=f"{CHANNEL_HEADER},{header}\nnews,origin,1500,25,2,5,1")
    with pytest.raises(InputError, match=r"channels\.csv:1: column .* has a note in brackets; expected '\w+'"):
        read_scenario(tmp_path)


@pytest.mark.parametrize("header", ["Committed until", "Committed by (name)"])
def test_column_of_the_user_that_begins_like_an_optional_one_is_ignored(tmp_path, header):
    assert read_trunk(tmp_path, header, "50") == read_trunk(tmp_path, "note", "50")


@pytest.mark.parametrize(
    "header",
    [
        "Committed (Gbit/s)",
        "Committed (Gbit)",
        "Committed [megabits per second]",
        "committed_mbit",
        "Lease sizes",
        "Min term (days)",
        "Min term (fortnights)",
        "min_term_month",
        "Min term in days",
    ],
)
def test_optional_column_with_another_unit_or_none_is_refused(tmp_path, header):
    with pytest.raises(InputError, match=r"trunks\.csv:1: column .* has another unit or none; expected '\w+'"):
        read_trunk(tmp_path, header, "50")
