"""A connection between two replicas through a frontend. Its TLS session is theirs, so the frontend cannot vote."""

import msgspec

from relaytree.consensus.timing import CONNECT_TIMEOUT_S, SILENCE_TIMEOUT_S
from relaytree.model.addresses import split_address
from relaytree.runtime.config import ClusterConfig, Endpoint, ProcessOptions, load_planner_address
from relaytree.runtime.messages import MessageConnection, MessageError, MessageProtocol

MAX_TUNNEL_COUNT = 2
_MAX_NAME_BYTES = 4096

# The only message is the name of the target replica.
TUNNEL_PROTOCOL: MessageProtocol[str, None] = MessageProtocol(
    "epoch-log-tunnel/1",
    frozenset({"planner"}),
    msgspec.msgpack.Decoder(str),
    msgspec.msgpack.Decoder(None),
    max_client_message_bytes=_MAX_NAME_BYTES,
    max_server_message_bytes=1,
)


def select_tunnel_frontends(config: ClusterConfig, *replicas: Endpoint) -> list[Endpoint]:
    """Return frontends that share neither a site nor a host with one of `replicas`."""
    sites = {replica.site for replica in replicas if replica.site}
    hosts = {split_address(replica.address)[0] for replica in replicas}
    return [
        frontend
        for frontend in config.frontends
        if frontend.site not in sites and split_address(frontend.address)[0] not in hosts
    ][:MAX_TUNNEL_COUNT]


async def serve_tunnel(config: ClusterConfig, options: ProcessOptions, connection: MessageConnection[str]) -> None:
    """The frontend's handler of `TUNNEL_PROTOCOL`."""
    connection.set_silence_timeout(SILENCE_TIMEOUT_S)
    name, planners = await connection.receive(), {planner.name: planner for planner in config.planners}
    if name not in planners:
        raise MessageError(f"a tunnel to {name[:200]!r} is requested; expected one of {sorted(planners)}")
    address = load_planner_address(options.config_directory, planners[name])
    await connection.forward_bytes(address, options.source_host, CONNECT_TIMEOUT_S)
