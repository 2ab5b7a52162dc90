# A preview of a price change named viewers that it did not end

**Found by** an independent tester (a model), as a lead.

**Cause.** The preview named every refusal that the saved plan lacked. That plan omits the refusals of new viewers, and all new ones while
channels move to make room. This is the only cause that was reproduced; random full networks with a settled plan showed none.

**Fix.** The preview omits the pairs that its own planner refuses before the change. **Cost.** None.

**Test.** tests/controller/test_price_preview.py.
