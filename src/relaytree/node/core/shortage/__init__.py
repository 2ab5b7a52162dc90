"""A node's response to less bandwidth or CPU time than is planned."""
