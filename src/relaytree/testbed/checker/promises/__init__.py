"""One module for each rule. Every check yields the violations that it finds."""
