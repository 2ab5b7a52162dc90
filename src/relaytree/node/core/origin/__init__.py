"""The origin's side of a channel: numbering, policing and switchovers."""
