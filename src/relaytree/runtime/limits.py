"""The resource limits of a process."""

import resource


def raise_descriptor_limit() -> int:
    """Raise the soft limit on open files, which child processes inherit, to the hard limit and return it."""
    limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (limit, limit))
    return limit
