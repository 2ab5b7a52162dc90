import itertools
from contextlib import suppress

import pytest
from hypothesis import given
from hypothesis import strategies as st

from relaytree.model.records import (
    MAX_FRAME_SIZE_BYTES,
    RECORD_HEADER,
    Record,
    RecordParser,
    RecordSizeError,
    encode_record,
)

_BYTE, _WORD = st.integers(0, 255), st.integers(0, (1 << 64) - 1)


def encode_records(records: list[Record]) -> bytes:
    return b"".join(encode_record(r.kind, r.payload, r.flags, r.sequence, r.origin_time_us) for r in records)


@given(st.lists(st.builds(Record, _BYTE, _BYTE, _WORD, _WORD, st.binary(max_size=60))), st.lists(st.integers(0, 400)))
def test_any_chunking_gives_the_same_records(records: list[Record], offsets: list[int]) -> None:
    data, parser = encode_records(records), RecordParser()
    chunks = [data[start:end] for start, end in itertools.pairwise([0, *sorted(offsets), None])]
    assert [record for chunk in chunks for record in parser.parse_chunk(chunk)] == records
    assert not parser.has_partial_record


@given(st.lists(st.binary(max_size=30) | st.builds(bytes, st.integers(0, 30))))
def test_arbitrary_bytes_give_a_prefix_of_the_input_or_a_size_error(chunks: list[bytes]) -> None:
    parser, records = RecordParser(), []
    with suppress(RecordSizeError):
        for chunk in chunks:
            records += parser.parse_chunk(chunk)
    assert b"".join(chunks).startswith(encode_records(records))


def test_oversized_record_is_rejected_at_its_header() -> None:
    with pytest.raises(RecordSizeError, match=f"length={MAX_FRAME_SIZE_BYTES + 1}"):
        RecordParser().parse_chunk(RECORD_HEADER.pack(0, 0, MAX_FRAME_SIZE_BYTES + 1, 0, 0))
