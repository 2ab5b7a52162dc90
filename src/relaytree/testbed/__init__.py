"""Local clusters, load, faults, the promise checker and the simulator."""
