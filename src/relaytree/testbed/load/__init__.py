"""Publishers and viewers that play a scenario through the public HTTP API and record what they observe."""
