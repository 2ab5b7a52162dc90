import pytest

from relaytree.model.addresses import add_port_offset, split_address
from relaytree.model.errors import InputError


@pytest.mark.parametrize(
    ("address", "expected"),
    [("10.0.0.5:7000", ("10.0.0.5", 7000)), ("edge-1.example:0", ("edge-1.example", 0)), ("[::1]:80", ("::1", 80))],
)
def test_address_splits_into_host_and_port(address, expected):
    assert split_address(address) == expected
    assert split_address(add_port_offset(address, 100)) == (expected[0], expected[1] + 100)


@pytest.mark.parametrize("address", ["host", ":80", "host:", "host:65536", "a b:80", "10.0.0..5:80", f"{'a' * 64}:80"])
def test_invalid_address_is_an_input_error(address):
    with pytest.raises(InputError, match="expected HOST:PORT"):
        split_address(address)
