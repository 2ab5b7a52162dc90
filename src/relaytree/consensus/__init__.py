"""The replicated epoch log. Entries are opaque bytes."""
