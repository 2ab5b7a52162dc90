"""The versions, peers and size limits of the control plane's two protocols."""

import msgspec

from relaytree.model.control_messages import FrontendMessage, MessageToNode, NodeMessage, PlannerMessage
from relaytree.runtime.messages import MessageProtocol

NODE_PROTOCOL: MessageProtocol[NodeMessage, MessageToNode] = MessageProtocol(
    name="node-control/4",
    client_roles=frozenset({"origin", "edge"}),
    client_decoder=msgspec.msgpack.Decoder(NodeMessage),
    server_decoder=msgspec.msgpack.Decoder(MessageToNode),
    max_client_message_bytes=4 << 20,
    max_server_message_bytes=32 << 20,
)
FRONTEND_PROTOCOL: MessageProtocol[FrontendMessage, PlannerMessage] = MessageProtocol(
    name="frontend-control/4",
    client_roles=frozenset({"frontend"}),
    client_decoder=msgspec.msgpack.Decoder(FrontendMessage),
    server_decoder=msgspec.msgpack.Decoder(PlannerMessage),
    max_client_message_bytes=16 << 20,
    max_server_message_bytes=16 << 20,
)
