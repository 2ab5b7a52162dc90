"""The primary tree of each channel: sites, relays and admission."""
