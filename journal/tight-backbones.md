# A first plan on a tight backbone

**Problem.** On a sparse backbone whose trunks had 2% to spare, a first plan refused 177 of 546,000 feasible pairs, and 679ea37 refused 5.

**Method.** Curlew's periodic demand on public backbones, seed 5. Each trunk has 1.02 times what the plan of 679ea37 requires on ample trunks,
so that release is nearly sure to fit. With capacities from this version's own plan it is the reverse: this version refuses none of the first
three backbones' pairs, and 679ea37 refuses 16, 0 and 1,007.

**Cause.** Reserved headroom displaces no pair, but its preferences did. Trees that are solved in turn pay three times for a standby tree's trunks,
and keep 20 ms per hop. They take detours until the last channels find none, and the negotiation moves only two channels per resource and round.
Afterwards the scheduling delays rose with the load, which shortened the queues and raised every requirement.

| refused pairs | bellcanada | chinanet | janos-us-ca | nobel-eu |
| --- | ---: | ---: | ---: | ---: |
| before | 797 | 1,914 | 3,271 | 702 to 3,016 |
| the same before the negotiation | 1,919 | 4,362 | 6,097 | 5,448 |
| without avoiding the standby's trunks, before the negotiation | 1,258 | 3,259 | 4,827 | 3,365 |
| relays chosen again for wide links, before the negotiation | 1,321 | 3,918 | 5,490 | 4,834 |
| all trees under rising trunk costs | 16 | 646 | 590 | 0 |
| and without the hop margin | 1,077 | 0 | 10 | 0 |
| and with the loaded scheduling delays first | 0 | 0 | 0 | 577 |
| **and a tree moves only if it still gains after the others; the burst headroom is measured in each round** | 0 | 0 | 0 | 0 |

Germany50, uunet, geant2012 and cost266 went from 46, 3,352, 4,256 and 1,710 refusals to none. Two results for nobel-eu come from two scripts, and I did
not find out why they differ.

**Decision.** The last row, an augmented Lagrangian. It runs only in a first plan with a full trunk, at least 128 channels and 32 unserved
pairs, within the budget of tree searches. Those plans take 8 to 14 s of CPU time instead of 29 to 49, because the negotiation then ends early.

**Remains.** With 600 channels on 14 metros the links are thin, and up to 0.5% of the pairs are still refused, instead of 2 to 3%. Pricing the
full trunks in the choice of relays gained nothing there. A running cluster does not use this search, because its moves need capacity (K10).
