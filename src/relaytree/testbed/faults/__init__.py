"""Fault schedules, and their application to a local cluster."""
