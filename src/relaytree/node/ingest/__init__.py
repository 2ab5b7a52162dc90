"""Publishers' requests at an origin."""
