# S12: the manual's restore did not work with the units

**Found by** an independent tester (a model): all planners stayed `recovering`.

**Cause.** The manual restored into `/var/lib/relaytree`, and the unit reads `/var/lib/relaytree/NAME`. Run as root, `restore` also left files
that the service could not write, and a parent directory that it could not enter.

**Fix.** The manual has the unit's paths, and `restore` sets the owner. The node and planner units also have `OOMPolicy=continue`, because
systemd would stop the service when the kernel kills one worker. The units were not run under systemd.

**Cost.** None.

**Test.** tests/cli/test_restore.py.
