"""The cluster's past problems and changes, which the epoch log replicates."""
