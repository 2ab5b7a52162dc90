# OF5, OF8, OF9, OF11: an order did not hold its own days

**Finder.** An independent tester (a model).

**Symptom.** `order` reported no refusal for capacity that refused 14 of 40 pairs of a day with other origins (OF5), 11 of 58 of a seventh regional peak (OF9), or left 301 of 816
unprotected on trunks without sizes (OF8). With the cost of a sufficient contract as its budget, it listed refused channels (OF11).

**Cause.** It chose at most six times, from 100 samples of each site's and each origin's total. It planned them only on leases that were smaller by the margin, and without terms, so a real plan took
other routes. Of today's contract it kept only the trunks, and preferred those even above the budget.

**Fix.** The times come from all rows, also by origin site and site, and have no limit. The search still plans six. A verification then plans every one, and each day's own peak, without the margin:
once on the commitments, and once with them as capacities, because a full trunk costs more to a tree. An exceeded commitment rises to its lease, or to 1.1 times its reservation. If only the second plan fails,
the fullest trunks rise. Today's rates are a start of the search, and the result if only they fit the budget.

| 50 random networks of `tests/support/orders.py` | before | after |
| --- | ---: | ---: |
| orders with a day that exceeds a commitment, or is unprotected within them | 17, none reported | 0 |
| cost of those 17 | | 0.3 to 14% more |
| cost of the other 33 | | the same, except one that costs 2% more |

The orders for 51 further networks held their days too.

**Cost.** Two first plans for each day and pass. Curlew's days 21 and 22 needed no raise.

**Not covered.** A time at which no single rate is highest, but several sites behind one trunk are high together, unless it is its day's peak.

**Test.** `test_order_holds_*`, `test_order_reports_*`, `test_peaks_include_*` and `test_budget_of_a_contract_*` in `tests/bill_model/test_order.py`.
