"""The columns `input_url` and `backup_input_url` of channels.csv."""

from ipaddress import ip_address

import pytest

from relaytree.controller.admin.topology_changes import parse_topology
from relaytree.model.errors import InputError
from relaytree.model.input_urls import InputUrl, parse_input_url
from relaytree.model.scenario_files import encode_topology_files

FILES = {
    "sites.csv": "site,local_delay_ms,local_price_per_mbps\nstudio,1,1\n",
    "nodes.csv": "node,site,role,egress_mbps\nfirst,studio,origin,100\nsecond,studio,origin,100\n",
    "trunks.csv": "source_site,target_site,delay_ms,price_per_mbps,capacity_mbps\n",
}
HEADER = "channel,origin,backup_origin,input_url,backup_input_url,bitrate_kbps,fps,keyframe_interval_s,keyframe_ratio"


def read_rows(*rows):
    lines = [HEADER, *(f"channel-{index},{row},1000,25,2,5" for index, row in enumerate(rows))]
    return parse_topology(FILES | {"channels.csv": "\n".join(lines)})


@pytest.mark.parametrize(
    ("text", "expected_fields"),
    [
        ("udp://127.0.0.1:5000", ("udp", "127.0.0.1", 5000, None, None)),
        ("UDP://localhost:5000/", ("udp", "127.0.0.1", 5000, None, None)),
        ("rtp://@232.1.1.1:5004?source=10.0.0.1&interface=eth1", ("rtp", "232.1.1.1", 5004, "10.0.0.1", "eth1")),
        ("udp://[ff3e::1]:5000?source=fd00::1", ("udp", "ff3e::1", 5000, "fd00::1", None)),
        ("srt://0.0.0.0:9000", ("srt", "0.0.0.0", 9000, None, None)),
    ],
)
def test_url_is_parsed(text, expected_fields):
    protocol, host, port, source, interface = expected_fields
    assert parse_input_url(text) == InputUrl(protocol, ip_address(host), port, source and ip_address(source), interface)


@pytest.mark.parametrize(
    ("rows", "expected_message"),
    [
        (["first,,rtmp://127.0.0.1:1935,"], "channels.csv:2: column 'input_url'.*expected udp://HOST:PORT"),
        (["first,,udp://127.0.0.1,"], "with a port"),
        (["first,,udp://127.0.0.1:0,"], "with a port"),
        (["first,,udp://0.0.0.0:5000,"], r"expected \?source=ADDRESS"),
        (["first,,rtp://232.1.1.1:5000,"], r"expected \?source=ADDRESS"),
        (["first,,udp://0.0.0.0:5000?source=0.0.0.0,"], "sender's IPv4 address"),
        (["first,,udp://0.0.0.0:5000?source=::1,"], "sender's IPv4 address"),
        (["first,,udp://encoder:5000?source=10.0.0.1,"], "IP address as HOST"),
        (["first,,udp://127.0.0.1:5000?interface=lo,"], "only for a multicast HOST"),
        (["first,,srt://232.1.1.1:5000,"], "SRT expects an address of the origin"),
        (["first,,,udp://127.0.0.1:5000"], "column 'backup_input_url'.*requires a backup_origin"),
        (["first,,udp://127.0.0.1:5000,", "first,,srt://0.0.0.0:5000,"], "channels.csv:3.*first.*'channel-0'"),
        (["first,second,,udp://127.0.0.1:5000", "second,,rtp://127.0.0.1:5000,"], "second.*'channel-0'"),
    ],
)
def test_invalid_url_is_rejected_with_its_cause(rows, expected_message):
    with pytest.raises(InputError, match=expected_message):
        read_rows(*rows)


@pytest.mark.parametrize("url", ["srt://0.0.0.0:9000?passphrase=opensesame", "srt://user:opensesame@0.0.0.0:9000"])
def test_error_does_not_quote_a_secret(url):
    with pytest.raises(InputError, match="input_url") as error:
        read_rows(f"first,,{url},")
    assert "opensesame" not in str(error.value)


def test_urls_survive_an_export():
    group_url = "udp://232.1.1.1:5000?source=10.0.0.1"
    topology = read_rows(f"first,second,{group_url},{group_url}", f"first,,{group_url},", "second,first,,")
    assert [channel.backup_input_url for channel in topology.channels] == [group_url, None, None]
    assert parse_topology(encode_topology_files(topology)) == topology
