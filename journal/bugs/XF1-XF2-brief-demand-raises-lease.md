# XF1, XF2: demand of a few seconds raised a lease for a term

**Finder.** An independent tester (a model).

**Symptom.** Three edges watch six channels of 2 Mbit/s behind a lease of 25 Mbit/s with a term of a year. Each of these raised it to 1,000 Mbit/s:

- XF1: three requests for channels that never had a publisher. Each was answered with `no_publisher`.
- XF2: a rolling restart, a drain, or a pause of 1 s. With a capacity of 25, the other edges lost no frame.

**Cause.** A lease rose in the first epoch whose promised rates exceeded it. A trace showed five such rates, of which the first analysis had two.

| rate | Mbit/s, from 22.6 |
| --- | ---: |
| the branches of pairs that wait for a publisher | 32.8 |
| the join forecast for their viewers, even without those branches | 27.6 |
| the failure spare of a site that lacks an edge, whose one relay then has all channels; it stays until a full plan after the return | 28.6 |
| that, and the overlaps of a drain | 34.8 to 40.8 |
| a lost relay's unreleased reservation beside its successor's | 41.4 |

**Fix.** Only on trunks with a term.

- If a lease would rise, pairs that wait for a publisher lose their branches and get `no_publisher`. They are served in the epoch after the publisher's start. The forecast omits them and their departures.
- `capacity/lease_rises.py` defers a rise, and the lease then counts as the capacity. Overlaps and unreleased rate are deferred always, and headroom if its excess began within 10 minutes of a change of availability.
  The requirement from before that change, scaled by the growth of the demand or of the trunk's traffic, is never deferred.
- A deferral ends if planned branches have waited for 0.5 s while an edge lacks a channel, or for 3 s without progress, and in any case after an hour. The plan saves it, so a new leader continues it.

| option | why not |
| --- | --- |
| Raise a lease only after any excess has lasted for some seconds | Joins would wait that long, and a drain lasts for minutes. |
| Defer only the overlaps and the unreleased rate | The failure spare alone exceeds the lease. |
| Route with the lease as the capacity | Not built. Drains would use transfers, which delay frames, and relief would move running streams. |
| Scale only by the viewers' demand | Built first. A cut moved traffic to a trunk whose new lease then had no room for the repairs' replay, and a stream ended (seed 8140 below). |

**Cost.** Seeds 8101 to 8160 of `relaytree search`, with a term of a day on every trunk and a size of twice the largest channel, so that every lease is nearly full:

| | highest summed leases, Mbit/s | failed seeds |
| --- | ---: | ---: |
| before | 9,686 | 17 |
| scaled by the viewers' demand, 40 seeds | 6,215 against 6,883 | 10 against 8 |
| after | 8,937 | 18 |

In the further seed, 8130, a stream is late for over 2 s after a cut. Two seeds that failed before have another gap or ended stream. These runs were not traced; the probable cause is [RC3](RC3-backlog-behind-a-full-lease.md), with less free rate.
While the failure spare is deferred, its pairs count as unprotected. A detour still leases what it needs, and so does the first reservation on a trunk.
After the outages above, full plans returned to 24.7 Mbit/s instead of 22.6, so a lease of 24 would have risen after the hour.
The fix caused [YF1 and YF2](YF1-YF2-deferred-rise-breaks-planner-outage.md).

**Test.** From `test_lost_relay_raises_no_lease_with_a_term` on in `tests/planning/test_leases.py`, and `test_outages_of_the_edges_raise_no_nearly_full_lease` in `tests/virtual_time/test_leases.py`.
The tests of guesses reported descriptors for channels without a publisher, so their reports now list the publishers too.

Curlew has no leases, and its bill with live VBR for 70 s stayed at 1.582 times its bound (59,597), with this change and those of AS2 and AS3.
