# The whole network on many machines

## Questions

One host with 32 vCPUs carries about 6,000 of curlew's 500,000 pairs on 1,216 real nodes, because each wake-up of a node is slow
([whole-network-cpu.md](whole-network-cpu.md)). The control plane has had all pairs only with simulated nodes. These questions therefore need more machines:

1. With 100,000 pairs, and then with all, do real nodes, frontends and planners serve 99.9% of the frames on time and end no stream, through the
   kick-off, a gateway's crash, a site's loss and a leader's loss? Is a cold start served within 60 s?
2. Does the kick-off of `benchmarks.full_load`, with 25 edges and 1,000 channels at full bitrate, end no stream? Each edge needs its own cores and network queue.

## Size

Six edges with 180 pairs each took 0.065 core per edge on the development host. The borrowed machines run cold Python 3 to 5 times as slowly
([many-machines.md](many-machines.md)). So 100,000 pairs should take 150 to 200 of their vCPUs, and 32 machines with 8 are the smallest set that is likely to fit.
The size for all pairs follows from that run.

## The kick-off at full bitrate

The layout is that of [many-machines.md](many-machines.md): 25 edges with 8 vCPUs, 16 origins with 3, three planners with 4, and 14 ms between sites.
`prepare --seed 41 --channel-stride 3 --skip-s 120`, then `run --frame-traces DATA/frames --connection-factor 1`. One run of each release, on the same machines.

| first 60 s | 5a5796e | 493d9b7c |
| --- | ---: | ---: |
| frames a second | 547,000 | 548,000 |
| late frames | 3.7% | 3.2% |
| streams ended | 11,987 | 9,210 |
| refusals | 11,746 | 11,212 |
| longest stall, s | 17 | 56 |
| edges' cores | 25.2 | 21.5 |
| vCPUs taken by other tenants | 33 | 46 |

**The target of no ended stream is missed, and these machines cannot show whether it can be met.** Five edges lost 3 to 4 of their 8 vCPUs to other tenants;
the earlier rounds lost 0.3 on average. Plain TCP of 500 Mbit/s between the edges of one metro had a p99 round trip of 125 to 434 ms, and each edge needs about 700.
The first sheds came in that metro, at a node that received 69 of 160 Mbit/s. I first took the result for a regression, which the run of 5a5796e excludes.
The longer stalls are not explained: some viewers were refused for most of the run, while a node's measured ingress stayed just below its requirement.

## 100,000 pairs

`whole_network.py` with `--seed 71 --pair-share 0.2 --duration 120`: all viewers ask within 30 s of a cold start, the kick-off follows, a gateway is killed at 62 s,
Atlanta is paused from 72 to 80 s, and each planner for 2 s from 92 s. No delay is added between machines.

32 machines with 8 vCPUs were too few. They saturated at about 35,000 pairs, with 0.12 core per edge and 13% steal, and the leader's machine lost 40% of its time.
That leaves the question open, so the next run has 72 machines for the nodes, and the three with the least steal for the planners.

With 72 machines, the ends gathered around one machine that held all of Chicago's relays, because the script assigns nodes in order. Two questions remain:
do they vanish if each relay has another machine, and what limits a run with all pairs? The nodes took 130 cores, the kernel and tunnels 85 and the clients 17.
Five times the pairs should take about 650, so that run gets 144 machines.

### Results

| run | commit | seed | machines; placement | steal | machines above 50% steal | live | ends | refusals | gaps |
| --- | --- | --- | --- | --- | --- | ---: | ---: | ---: | ---: |
| A | ff639169 with the change of fb37a85e | 71 | 32; in order | 7 to 15% | 1 | 36.1% | 159,707 | 2,525,049 | 65,586 |
| B | b2f9e337 | 71 | 72, the best of 76; in order | 6 to 7% | 1 | 99.72% | 2,335 | 90 | 16,458 |
| C | d01f4cb0 | 72 | 72; round robin | 8 to 19% | a planner's had 49% | 75.0% | 365,317 | 537,068 | 169,795 |
| D | d01f4cb0 | 72 | the best 66 of C's; in order | 10 to 15% | 2 or 3 | 92.7% | 125,049 | 95,899 | 68,847 |

5a5796e had 15.75% live and 193,180 ends on other machines of A's size. All runs sampled the stacks of the planners, the frontends and an eighth of the nodes.

- **B by phase.** The cold start had 3 refusals and 7 ends. The minute of the kick-off had 16 ends, the gateway's crash 480, the site's pause 1,795, and the
  remaining 40 s with the planners' pauses 37. In the steady state, frontends took 0.22 to 0.47 core and planners 0.2 to 0.4; during 3,300 joins a second and the faults, about 0.9.
- **Spreading the relays was a wrong guess,** or at least not a remedy. With round robin, each starved machine has relays of many sites, and more traffic crosses the tunnels.
- **D was to separate the placement from the commits, and does not settle it.** It had twice B's steal. Its first storm began without a fault, when the leader declared
  dozens of nodes lost for under a second each. The commits between B and D, mainly 8150b213, cut the planners' CPU time in the cold start from 0.6-0.9 to 0.4-0.5 core.
  I attribute the difference to the machines, but no run had both commits on the same ones.
- **The product amplifies a starved machine.** In A, 82% of the sheds blamed a link or an ingress. Steal does not appear as run-queue wait, so a node takes it for
  missing bandwidth. In C and D, edges then avoided thousands of links, and their CPU time rose from 130 to over 300 cores. That is known issue MM1.
- **The run with all pairs was not made.** A fifth of them did not pass, and 144 machines would have included more starved ones.

All runs of this page took 259 core-hours.
