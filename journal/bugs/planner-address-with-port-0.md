# `replace` and `init` accepted port 0

**Found by** an independent tester (a model). The command exited 0 with an address that no peer can connect to.

**Cause.** Planner and frontend addresses were checked like a listener's, for which 0 selects a free port.

**Fix.** `check_unique_addresses` requires a port from 1. **Cost.** None.

**Test.** `test_planner_address_with_port_0_is_rejected` in tests/cli/test_exit_after_bad_input.py.
