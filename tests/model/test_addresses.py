import pytest

from relaytree.model.addresses import add_port_offset, is_valid_address, is_valid_http_url, split_address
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


@pytest.mark.parametrize("host", ["[2001:db8:::1]", "[10.0.0.1]", "[edge]"])
def test_brackets_hold_only_an_ipv6_address(host):
    assert not is_valid_address(f"{host}:80") and not is_valid_http_url(f"https://{host}")
    assert is_valid_address("[fe80::1%eth0]:80") and is_valid_http_url("https://[2001:db8::1]")
