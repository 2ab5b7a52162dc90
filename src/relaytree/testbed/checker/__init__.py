"""Judges a recorded run against the promises of docs/guarantees.md.

`timelines` reconstructs what happened from the records, and `promises` has one module for each rule.
"""
