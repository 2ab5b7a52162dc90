"""The link emulator: TCP proxies that add delay, drop traffic and record the bytes of each overlay link."""
