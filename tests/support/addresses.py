"""Loopback addresses for the listeners of a test."""

import contextlib
import random
import socket


def allocate_addresses(count: int) -> list[str]:
    """Return distinct host:port addresses that are free now."""
    # On 127.0.0.1, any outgoing connection could take one of the ports before the test listens on it.
    host = f"127.{random.randrange(1, 32)}.{random.randrange(256)}.{random.randrange(1, 255)}"
    with contextlib.ExitStack() as stack:
        listeners = [stack.enter_context(socket.create_server((host, 0))) for _ in range(count)]
        return [f"{host}:{listener.getsockname()[1]}" for listener in listeners]
