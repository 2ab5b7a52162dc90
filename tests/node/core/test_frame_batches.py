"""An origin's frames that are published within `batch_frames`."""

from functools import partial

from relaytree.node.interface import FrameSource
from relaytree.node.io.receive_arena import ReceiveArena
from tests.support.forwarding.publishers import VIDEO, RelayChain, create_pictures

CHANNEL_COUNT = 5


def test_batches_with_repeated_channels_and_state_changes_deliver_every_frame(monkeypatch):
    chain, arena, max_batch_size = RelayChain(CHANNEL_COUNT, [4, 4]), ReceiveArena(), 0
    core, generator, sources = chain.origin.core, chain.network.generator, [FrameSource() for _ in range(CHANNEL_COUNT)]
    publish_frame = core.publish_frame
    monkeypatch.setattr(
        core, "publish_frame", lambda channel, *fields: publish_frame(channel, *fields[:3], sources[channel])
    )
    monkeypatch.setattr(type(chain.origin), "join_frame", lambda _, *parts: arena.store_frame(*parts, 0.0))

    def publish_batch(picture):
        nonlocal max_batch_size
        with core.batch_frames():
            for channel in generator.choices(range(CHANNEL_COUNT), k=CHANNEL_COUNT - 1):
                chain._publish_picture(channel, picture._replace(size_bytes=4000))
                max_batch_size = max(max_batch_size, len(core._origin.batch.messages))
                if generator.random() < 0.02:
                    core.set_publisher_state(channel, True)

    for picture in create_pictures(VIDEO, 6):
        chain.network.schedule(chain.network.now_s + picture.time_s, chain.origin, partial(publish_batch, picture))
    chain.network.run_for(7)
    chain.assert_complete_delivery()
    assert max_batch_size == CHANNEL_COUNT - 1


def test_backlog_of_one_channel_is_one_batch():
    chain, batch_sizes = RelayChain(1, [4, 4]), []
    core, pictures = chain.origin.core, list(create_pictures(VIDEO, 3))

    def publish_backlog(picture):
        with core.batch_frames():
            for _ in range(3):
                chain._publish_picture(0, picture._replace(size_bytes=1000))
            batch_sizes.append(len(core._origin.batch.messages))

    for picture in pictures[::3]:
        chain.network.schedule(chain.network.now_s + picture.time_s, chain.origin, partial(publish_backlog, picture))
    chain.network.run_for(4)
    chain.assert_complete_delivery()
    assert batch_sizes[-10:] == [3] * 10
