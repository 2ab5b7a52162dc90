# Excuses that hid broken promises

## Problem

With the planners paused and a trunk cut, `run` printed "every promise was kept" beside 7,619 lost frames. The checker had
one excuse for each kind of fault, and none asked whether the viewer could have been served.

## One question for refusals and ends

`checker/obligations.py` asks that question for both, by constructing a path. The situation selects only the capacity
that the path may use.

| situation | capacity | before |
| --- | --- | --- |
| planners run | what other viewers leave unused | any `end` within 2 s of a fault passed |
| within 2 s of a fault elsewhere | what is not reserved, so a repair may fill a resource | every refusal in the cluster passed |
| no planner; admitted viewer | the unused part of each reservation; after the failure of one edge, any unused capacity | any `end` and any `capacity` refusal passed |
| no planner; new viewer | any unused capacity, while the joins since the last epoch are within those of the 20 s before it | any `capacity` refusal passed |

The same kind of run (curlew-24, planners paused, an origin's trunk cut for 12 s) then failed with 43 `interruption` and 129
`feasible_refusal` violations, and 22% of its pair-seconds had no live video. The backup tree used the cut trunk.

Rejected:

- **Judging a join by unused reservations.** Most of them are failure spare, which a new viewer must not take. The event
  logs do not separate the two, and the planner's own split would confirm its own errors.
- **Calling `model.sizing`.** A sizing error would then excuse the refusals that it causes. The checker has a cruder, larger rule.
- **Sizing from the run's own frames.** A run of 45 s rarely has a channel's largest keyframes, so the proof would demand
  reservations that are unsafe. This was reasoned, not measured.

## Other readings

| reading | before | now |
| --- | --- | --- |
| delay of a feasible path | 60 ms per hop | 15 ms per hop, and a quarter of the bound once, because fragments do not queue again |
| age of `after` | at the answer | at the request |
| a restarted replica is absent for at most | 10 s | 2 s |
| a cut trunk between the last two replicas | no majority | no majority only if one has restarted |
| a resume's first live frame | 2 s after its first cached frame | 2 s after the request |

## Slowdowns

`slow` stops the process group with signals. A CPU quota needs root, and `nice` has no effect on an idle machine. The default
period is that of a quota, 100 ms. Random schedules draw it up to 700 ms, because a stop above the delay bound is another fault
than a shortage of CPU.

`throttle` limits what the emulator reads, so the sender sees TCP backpressure. The receive buffer is the bottleneck's queue.
Reading 1 MB/s from a sender of 3 MB/s for 1.5 s, the reads that found the socket empty, of about 1,200:

| `SO_RCVBUF`, KiB | 32 | 64 | 96 | 128 |
| --- | ---: | ---: | ---: | ---: |
| loopback's 64 KiB segments | 859 | 301 | 0 | 0 |
| 8 KiB segments | 105 | 53 | 14 | 0 |

So it is 128 KiB, which the kernel doubles. Both directions get the limit of the busier one, as a port has one speed. A share
of each direction's own traffic would have starved the heartbeats of every edge without children. The links into one node
pass several emulators, so the bucket is in a shared file.

## Steering and backup origins

Each hop of a redirect is a request of its own, at its own edge. All rules about pauses, kills and cut-offs then apply
unchanged, and only the link to the viewer's previous request crosses edges.

The publishers at a channel's two origins draw frame numbers from one counter. Identical frames at both would not show which
origin was heard.

## Second comparison with the promises

| excuse | outcome |
| --- | --- |
| `end` in a site that reaches no frontend | Removed; see [control-tunnels.md](control-tunnels.md). |
| Any refused replay without planners | Removed. A fault or heal upstream excuses refusals for 2 s, and later only a lack of reserved rate. |
| A leader's fault, or that of any site with a planner, counted as no majority for up to 4 s | Removed. |
| Planner faults that only followed each other within the window counted together | Removed. The majority is evaluated at each instant. |
| `end` up to 4 s after a majority's return | Now 2 s. |
| A cut between two replicas ended the majority if either had ever restarted | Removed. The replica's recovery covers the real case. |
| With a backup origin, a fault of the idle origin, or a planner fault near the failover, excused everything until the origin's heal | Only the active origin counts, and only while the majority is absent. |
| A failover's gap marker at any later time | Within 2 s, or as the start of a resume. |
| Without a majority, any trunk or two edges excused `unreachable` for joins everywhere | Only upstream of the join. |
| A restarted node's heal was not judged while replicas recovered | It has 2 s from their recovery. |
| A `slow` edge has its 2 s in running time | Kept. It is paused in every period, and a paused edge can write nothing. |
| Late frames during a slowdown that no path avoids | Kept. Promise 2 is for runs without failures, and the stall rule applies. |
| Without a majority, any fault excuses a `capacity` refusal of a new viewer | Kept, and looser than the promise: the logs do not show which headroom a repair took. |
| A restarted replica has up to 2 s before it must plan | Kept. |

A restarted replica voted after about 0.5 s already; the rest of the 2.6 s was its worker, which started only then. The worker
now starts before the planner's imports (0.45 s less), and `scripts/install` compiles bytecode (0.23 s less). The worker
alone takes 1.7 s: 0.8 s of imports, and 0.9 s in which numba builds its registries and loads 37 kernels.

## HLS, backlogs and fixed seeds (U31, U12, U32)

A review of the checker against the promises found three more excuses. Each new rule has a history that it rejects; the former checker passes 30 of them.

| rule | before | now |
| --- | --- | --- |
| HLS gaps, delay and errors | any fault, planner fault or operation in the cluster, for 10 s | the recovery window of a fault upstream of that edge, as for records. A 503 goes through `obligations.py`. |
| an HLS session's first part | 10 s | 2 s, unless the origin has no history yet |
| lateness behind a backlog | 10 s, unless each link carried 2.6 times the backlog in 100 ms | until the fullest link can have carried it |
| an `end` behind a backlog | the same 10 s | only if neither its path nor a detour carries it in 10 s |
| silence behind a backlog | the same 10 s | late frames must arrive every 2 s, and live ones 2 s after a fault |
| refusals beside a SIGTERM | excused as after a crash | judged as without a fault, on the paths that remain |
| `viewer_failover` | 2 s plus the whole stall | 2 s, or the end of a stall that spans that deadline |
| `silent_lateness` | one timely frame restarted the second | only 0.5 s of them do |
| CI's fault seeds | only safety rules | a violation needs the trigger of a known issue, and six seeds without any trigger keep every promise |

**What the rules found**, in stored runs of 71e9c119:

| runs | newly rejected |
| --- | --- |
| 56 seeds of `search`, 14 with only stalls, and about 490 runs of the test suite | none |
| 34 seeds with half of the channels as HLS, on short and ample trunks | 6. In five, a switchover lists the former origin's last part 0.5 s after its frames (SW5). In one, an edge that had lost a channel waited 5 s for new segments (U4). |

Two of those HLS seeds broke `order` with both checkers: a second change of origin within 3 s reused a segment's number. One had exact clocks and is fixed; the other is U5. No search had played HLS before.

**Fixed seeds.** A list of the violations of each seed was rejected, because any change of timing changes it. The triggers explain all violations of the seeds 1 to 56,
and 40 of 40 seeds with crashes, pauses and cuts on short, ample trunks passed. The triggers are broad: a seed with slow start or a full trunk may still be late or end a stream at any time.

**Wrong guesses.** The first HLS rule rejected every switchover, because the new origin's playlist begins with a gap that stands for no frame, and the pictures of the pause are missing.
It also took the cached parts of a viewer's second session for late ones.

**Not tightened.** A `late` record may still overstate by one bound, because the origin estimates the age of unread frames, and the error on a loaded host was not measured.
Histories have no `status` answers, and no arrival times of HLS frames at the edge.

**Known issues that no designed scenario showed.** About 60 runs on virtual time, of up to nine nodes, broke no promise that these rows name:

| issue | tried |
| --- | --- |
| MM1 | a relay or a site that runs half of the time, in periods of 0.2 to 1.2 s, with up to 70 times the CPU time. Only joins were refused, before the fault. |
| K32 | a transit site's isolation while eight edges share one core, with 4 to 16 times the CPU time. Only joins were refused, for CPU time. |
| TH3 | a throttled relay with a standby, and 280 seeds of `schedules --slowdowns`. The seed that first showed it passes. Seven others fail, six of them behind a throttled trunk; they were not traced. |
| ST1 | SIGTERM of a relay behind trunks of 1.08 to 1.4 times the load |
| SB2 | a join just after a departure, behind a nearly full trunk of 65 to 120 ms, also from a second origin. The slowest took 0.53 s. |
| FJ1 | ten joins of variable streams. The slowest took 0.23 s. |
| U20 | five simulated outages of 20 s with sessions of 2 to 10 s. Every join was served. |
