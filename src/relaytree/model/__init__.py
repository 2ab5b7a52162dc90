"""Data types and file formats that every process shares. Imports no other package of relaytree."""
