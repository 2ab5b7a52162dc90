"""Decides which nodes and trunks are lost."""
