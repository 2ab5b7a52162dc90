"""The `relaytree` command: one module per subcommand."""
