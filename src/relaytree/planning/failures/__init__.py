"""Backup routes, and the planner's memory of lost and slow resources."""
