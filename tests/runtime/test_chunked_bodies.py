import itertools

from hypothesis import given
from hypothesis import strategies as st

from relaytree.runtime.chunked_bodies import ChunkDecoder


@given(
    st.lists(st.binary(min_size=1, max_size=40) | st.sampled_from([b"\r\n", b"1\r\n"]), max_size=6),
    st.sampled_from([b"", b"0\r\n\r\n", b"000\r\n", b"5;name=value\r\n", b"-1\r\n", b"123456789\r\n"]),
    st.lists(st.integers(0, 200), max_size=12),
)
def test_payload_and_rest_continue_each_other_for_any_splits(parts, suffix, offsets) -> None:
    chunks = [b"%X\r\n%b\r\n" % (len(part), part) for part in parts]
    data, decoder, payload, rest = b"".join(chunks) + suffix, ChunkDecoder(), b"", b""
    for start, end in itertools.pairwise([0, *sorted(offsets), None]):
        if rest:
            rest += data[start:end]
            continue
        view = memoryview(data)[start:end]
        output, rest = decoder.decode_data(view, 1) or decoder.decode_data(view)
        payload += output
    splits = [(b"".join(parts[:index]), b"".join(chunks[index:]) + suffix) for index in range(len(parts) + 1)]
    assert (payload, rest) in splits


@given(st.sampled_from([b"\n\r", b"\rX", b"X\n"]), st.integers(3, 8))
def test_chunk_that_is_longer_than_its_size_leaves_an_invalid_rest(line_end, offset) -> None:
    data, decoder = b"3\r\nabc" + line_end, ChunkDecoder()
    payload, rest = decoder.decode_data(data[:offset])
    if not rest:
        output, rest = decoder.decode_data(data[offset:])
        payload += output
    assert (payload, rest) == (b"abc", b"?")
