import msgspec
import pytest

from relaytree.model.input_health import decode_inputs
from relaytree.model.node_plan import Directory, NodeUpdate, encode_directory
from relaytree.model.reports import NodeReport
from relaytree.node.core.wire import FRAME_HEADER_SIZE
from tests.support import fake_data_plane
from tests.support.fake_data_plane import CHANNEL, FakeDataPlane, serve_fake_node
from tests.support.waiting import wait_until


class Origin:
    """A served origin with one channel, whose child retains every frame."""

    def __init__(self, node):
        self.node, self.data_plane = node, node.data_plane

    def set_input_url(self, url):
        plan, channel = self.data_plane.plan, msgspec.structs.replace(CHANNEL, input_url=url)
        directory = encode_directory(Directory(plan.directory.nodes, (channel,)))
        plan.apply_update(NodeUpdate(plan.epoch + 1, "hash", plan.epoch, directory=directory))

    def get_output(self):
        return b"".join(frame[FRAME_HEADER_SIZE:] for frame in self.data_plane.child.frames.values())

    def get_health(self, role="main"):
        self.node.api.complete_report(report := NodeReport(0, 0, 0))
        return next((row for row in decode_inputs(report.input_health) if row.role == role), None)

    async def wait_for_health(self, is_expected, role="main"):
        await wait_until(lambda: (health := self.get_health(role)) and is_expected(health), 15)
        return self.get_health(role)

    async def wait_for_output(self, expected_output):
        await wait_until(lambda: self.get_output().endswith(expected_output[-188:]))
        assert self.get_output() == expected_output


@pytest.fixture
def requires_encryption():
    return True


@pytest.fixture
async def origin(tmp_path, monkeypatch, requires_encryption):
    monkeypatch.setattr(fake_data_plane, "_BUFFERED_FRAME_COUNT", 1 << 30)
    async with serve_fake_node(FakeDataPlane("origin-1", child=FakeDataPlane("edge-1"))) as node:
        node.api.open_inputs(tmp_path, requires_encryption)
        yield Origin(node)
