"""Loopback addresses for the listeners of a test."""

import contextlib
import socket


def allocate_addresses(count: int) -> list[str]:
    """Return distinct host:port addresses that are free now."""
    with contextlib.ExitStack() as stack:
        listeners = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(count)]
        return [f"127.0.0.1:{listener.getsockname()[1]}" for listener in listeners]
