"""Frame sizes and keyframe flags for the channels of a scenario."""
