"""The life cycle of the links from parents and to children, and the dispatch of their messages."""
