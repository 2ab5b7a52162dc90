"""The UDP, RTP and SRT inputs of an origin. They pass whole pictures to the code that serves HTTP publishers."""
