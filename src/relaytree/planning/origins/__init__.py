"""Each channel's active origin: failovers, switchovers and the moves of its tree."""
