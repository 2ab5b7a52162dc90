# A test compared `explain` with the live branches after its viewers had left

- **Found by** one failure of `test_status_explain_export_and_bill_describe_the_live_cluster` on a busy host, after its log showed "Playing: 10 of 10 s".
  With six clusters on four CPUs, 3 of 3 runs failed at the same assertion, with no branch left.
- **Cause.** Three consecutive commands took longer than the load of 10 s. In six runs that polled during the load, `explain` always matched the branches.
- **Fix.** The test runs the commands that require viewers concurrently, under a load of 20 s, and asserts that the load still runs.
