"""Publishers and viewers at full bitrate, on one machine or many. They use only the HTTP API, so any release works."""
