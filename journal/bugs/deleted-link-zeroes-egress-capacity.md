# The deletion of a link made the measured egress capacity 0

- **Found by** an independent reviewer (a model), by reading; reproduced on the virtual clock.
- **Cause.** The estimator was given the summed byte counters of the present links, which falls when an epoch deletes one.
- **Fix.** The sum includes the deleted links.
- **Test.** `tests/node/forwarding/test_egress_capacity.py`.
