"""A client and a checker of the promises that import nothing from relaytree. See README.md."""
