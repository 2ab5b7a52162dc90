# TC5: resumes were refused on idle trunks

**Finder.** An independent tester (a model).

**Symptom.** Four viewers of four channels resumed every few seconds. 6 to 10% of the requests got 503 `capacity` on trunks that were 1% used, and the retries lost frames.

**Cause.** Viewers' replays had 4% of the bill, and at least that of 20 branches: 0.8 of one branch. A replay asks for about eight. Once the debt was spent, each got too little to finish.

**Fix.** Viewers always get the cost of ten branches beside their share. Raising the assumed bill to 250 branches gives the same average, but would let a small cluster reserve 500 branches at once.
A demand for replays that lasts beyond both parts is still slowed, and can be refused.

**Cost.** Up to ten of the most expensive requested branches, only while replays run. One client that keeps changing channels raises curlew-24's bill from 18.4 to 21.7 (one run).
The tester's load had 0 refusals in 70 requests (one run).

**Test.** `test_repeated_resumes_keep_the_rate_for_a_few_replays` in `tests/planning/test_temporary_rates.py`.
