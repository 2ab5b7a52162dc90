"""Lanes: groups of channels that share their relays, so that links are few and wide. See journal/lanes.md.

A link of variable-bitrate channels needs headroom that grows only with the root of their number. A lane therefore
has one *gateway* edge in each site, which receives all of its channels, and one local tree below it. Trunks that would
carry few channels are priced out. Fewer lanes need less burst headroom but more failure spare.
"""
