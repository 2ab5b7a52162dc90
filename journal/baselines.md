# Baselines that are hard to beat

**Problem.** A saving over a weak baseline says nothing. The prototype showed that headroom rules move the bill between
1.3 and 2.4 times the bound, so a baseline with its own, cruder headroom would mostly measure that.

**Options.** Separate programs with mean-rate bills are fast, but omit the headroom, which is most of the excess. Separate
programs with their own headroom duplicate the planner and are easy to make bad. The choice was to run each baseline in
the real engine and simulator, with only its tree function or its relay choice replaced.

That favours the baselines. They get the planner's placement, standby plane and repair of late or full paths, and a cold
site may attach to a nearby carrier instead of its template parent. The gaps below are therefore on the low side.

As a check of the implementations, their mean-rate bills on curlew at time 0 equal the prototype's, which shares no code
with them: origin-direct 212,075, three-tier 58,723 with one hub and 59,395 with two, the minimum spanning tree 42,616.
Greedy join had no prototype and gives 43,876. The planner's trees give 40,617.

## Result

`relaytree compare curlew --duration 240`, bound 37,689:

| policy | bill / bound | traffic | burst | protection | join | overlap |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| relaytree | 1.199 | 40,210 | 1,267 | 2,889 | 779 | 29 |
| greedy join | 1.289 | 43,186 | 1,953 | 2,638 | 801 | 20 |
| static tree | 1.298 | 43,183 | 976 | 3,910 | 830 | 38 |
| hashed relays | 1.320 | 41,200 | 3,878 | 3,924 | 731 | 24 |
| three-tier | 1.668 | 56,806 | 2,056 | 3,121 | 836 | 37 |
| origin-direct | 5.739 | 210,670 | 1,696 | 2,336 | 1,503 | 77 |

- Given the same placement and headroom, a tree for each channel saves only 7 to 8% against greedy join or one static
  tree. The large savings are against topologies that pay cloud egress or long trunks many times.
- Choosing relays saves 9% against hashing them, mostly in burst headroom.
- Charging each link at its 30 s maximum adds 1.3 to 2.4% to every policy, and changes no rank.
- The best setting at mean rate is not the best with headroom. The minimum spanning tree is 2% cheaper in traffic than
  the shallowest one, and lost to it. That is why settings are chosen by a full plan.
- Three-tier with one hub is the cheapest at time 0, but it left 24,158 pairs unprotected and later refused 789
  requests. Its bill would be higher at equal service. Settings are not chosen by whole simulations, which would take
  three times as long.
