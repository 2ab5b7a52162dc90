"""Runs on virtual time: the unchanged processes of a cluster and its load, in one interpreter, deterministically.

`launcher` is the interface. The other modules run in the child interpreter that it starts. See docs/testbed.md.
"""
