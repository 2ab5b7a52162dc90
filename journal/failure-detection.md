# Deciding what is lost

## Problem

Nodes repair the loss of one relay by themselves. A lost site, a lost trunk, or a relay with its backup needs an epoch,
and the viewer must be live 2 s after the fault. A wrong verdict is as bad as a late one: the plan removes a lost node's
links, which ends its viewers' streams. A child's suspicion cannot tell a dead parent from a cut trunk, a slow machine or
its own isolation.

## Options

| option | why not |
| --- | --- |
| fast heartbeats from every node | 300 ms detection needs 10 Hz: over 5 cores at 12,000 nodes. It blames nodes for a lost frontend, and sees no trunk |
| count suspicions | a parent with one child across a cut trunk looks like a dead parent. Nothing shows a heal, because the plan has no link on a lost trunk |
| keep a heartbeat link on every lost trunk | shows the heal, but is billed and still cannot separate node from trunk |
| **probes on demand** | none while nothing is suspected |

These were judged on paper; only probes were built. A verdict needs failures on two independent paths: the control
connections and a new data connection. Frontends time the probes, not the leader, so that a slow frontend yields "not
connected" and never "no answer". One suspicion pings the whole site, so that a site, or a relay with its backup, is lost
in one epoch instead of one suspicion at a time.

## What went wrong

**The two paths were not independent.** A cut trunk can also carry the control connections (`control-connections.md`).
The ping and the reporter's probe then fail together, and the trunk's end nodes were declared lost. A node of a third site
now probes the suspect as well.

**Detection on followers was not worth it.** At first every replica ran the detector, so that a new leader would have its
verdicts at once. The election ends 0.42 s after the fault and the first suspicions arrive at about 0.3 s, so it gained
about 0.1 s. It tripled the probes, and needed extra rules so that a follower in an isolated site would not take over with
the belief that everybody else is lost. Only the leader decides now; a follower probes during an election
(`many-machines.md`).

**Overload fed itself.** An overloaded curlew-300 run changed its verdicts 1,150 times, and each false suspicion pinged a
whole site from three replicas. Three changes followed together, so their separate gains were not measured: the leader alone
probes; the site is pinged only if the suspect has not answered within 75 ms; and a quick return lengthens all timeouts
(the eventually perfect detector of Chandra and Toueg). A model test in which a node runs once a second checks the last.

**Shared probes reported the past.** A node answered all probes of one peer from one connection attempt. An attempt
from before a heal then made the trunk lost again for 67 ms. Attempts are now shared for 50 ms only, and probes that start
within 0.2 s of a trunk's return cannot make it lost.

## Result

Three runs of curlew-24 with its faults, each on 2 vCPUs, kept every promise and had exactly four changes of verdict: the
killed relay, its return, the cut trunk and its return. With the leader's site isolated, the repair epoch was saved 0.96 s
after the fault. On 604 nodes across many machines a 114-edge site was lost whole after 0.7 s; 1.9 s later one overloaded
node was wrongly lost for 160 ms.
