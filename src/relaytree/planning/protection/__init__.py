"""The standby plane, and each link's headroom for failures, heals and joins."""
