# The local cluster: supervisor, link emulator and CPU sharing

All figures are from one virtual machine with 32 vCPUs (AMD EPYC). Unless noted, other builds and tests used about 8 of
them at the same time, and each figure is a single run: they show large effects only.

## One supervisor that forks

**Problem.** 1,216 nodes must start quickly, a killed one must restart at once, and nothing may survive the launcher,
not even a stopped process.

| option | why not |
| --- | --- |
| `relaytree node` once per process | Importing the node takes 0.5 s of CPU, 10 CPU-minutes for 1,216, and shares no memory (28 MiB against 4 MiB of proportional set size in the prototype). A restart would spend a quarter of its 2 s on imports. |
| Fork from the launcher | It has loaded numpy, pyarrow and numba, which a node must not carry, and it has threads. |
| No parent; `cluster start` executes a new process under a file lock | Two ways to start a process. In a container whose init does not reap, a killed process stays a zombie and looks alive. |
| **A fresh interpreter that imports the node, then forks** | Chosen. |

The supervisor serializes starts, so concurrent `cluster start` calls need no lock. Its abstract socket doubles as the
lock on the address block, and disappears with it. Three mechanisms end the processes, because each alone has a hole:
end of file on the launcher's pipe (fails if the supervisor is killed too), the parent-death signal (not inherited by a
planner's worker), and the kernel's SIGHUP and SIGCONT for an orphaned process group with a stopped member.
`test_no_process_survives_a_run` covers all three.

## The emulator polls on a tick

The prototype proxy on uvloop cost 17 to 33 µs per message. The emulator instead polls its own epoll instance every
millisecond. The main reason is the audit, not speed: a poll that does not report a socket proves that it was empty, so
every read has a lower bound on its send time, however late the emulator runs. A callback per read gives no such bound.
On curlew-300 it moves 90,000 reads per second with 2.8 cores in 8 processes, or 3.8 cores in 16. That is 31 to 42 µs per
read and write, about three quarters of it outside Python code in a sampled profile.

Two details came from thinking through false violations:

- A read of 64 KiB or more is repeated until the socket is empty. Otherwise bytes that waited behind a closed receive
  window would be dated after the window opened.
- A connection that its client abandons during a cut never reaches the server. Otherwise every retry of a 10 s cut would
  arrive as a stale handshake at the heal, which no network does.

One came from a run. An isolated origin kept writing into a link that its target had closed and that the planner had
therefore released. The emulator read those bytes and the checker reported an excess, although they could never cross
the link. The emulator now stops reading such a link and resets it at the heal. Seed 2012 of the independent check
showed the same report, 149 KB, for a target that closed 6 ms before the partition, so a close that is still in flight counts too.

## Who gets the CPU

The first run of curlew-300, on 20 cores, collapsed: false suspicions, reconnect storms and 1,150 changes of the lost set.

| change, curlew-300 without faults | emulator CPU | worst timer lag | result |
| --- | --- | --- | --- |
| 20 cores, all processes in one session | 1.0 core | not recorded | collapse |
| nodes at nice 8 (and several product fixes) | 1.8 | 588 ms | 151,114 frames in gaps in 20 s |
| the same on 32 cores, 10 s warm-up | 2.8 | 375 ms | 4,249 frames in gaps |
| a session per process, 16 emulators instead of 8 (and a node fix that cut idle wake-ups) | 3.8 | 78 ms | no gap |

My first guess was that the emulators starved because each got the share of one node, so I lowered the nodes' priority.
That was half right. The kernel has autogroup scheduling: it divides the CPU between *sessions* first. The whole cluster
was one session and weighed as much as one load worker, so a node that landed on a worker's CPU waited for hundreds of
milliseconds. With a session per process, nice values have no effect, so I removed them and added emulators instead.
The last row changed two things at once, and I did not separate them.

The load had its own faults. It played one demand row per loop iteration, and fell 5 s behind when the loop was busy;
the checker's rule "there is demand but no request" found that. A worker with 20,000 frames per second ran 40 ms late at
p99, which counts as delay; with 12,000 it is 9 ms on a quiet machine.

## Equal shares starve the instruments

On a new seed, `relaytree run curlew-300 --seed 11` failed 13 of 15 times on an otherwise idle machine with 32 vCPUs, over
four commits. Every late frame that I looked at was in the warm-up; afterwards the p99 was 150 to 200 ms. Twice, on a host
that took CPU time away, the cluster never recovered: it saved about one epoch a second or fewer, and the nodes' retries
kept the machine saturated.

My first guesses were the plan's margin and the planners' CPU share. Fewer hops lowered the steady p99 from 190 to 150 ms,
and a larger share for planners and frontends alone changed nothing: 0 of 3 runs passed with it and without it. The lag
records showed the cause. While 500 viewers join per second, the nodes' tick is still short and the machine saturates for a
moment. A viewer worker needs half a core and a node a twentieth, but each session has the same weight, so the workers wait.

Alternately, four runs each with `--duration 6`:

| weight of emulators, load, planners and frontends | passed | worst keyframe p99, ms | worst timer lag, ms | first frame p99, ms |
| --- | --- | --- | --- | --- |
| that of a node | 0 of 4 | 408, 527, 527, 2,043 | 136 to 978 | 795 to 3,143 |
| nine times that (autogroup nice -10) | 4 of 4 | 288, 305, 310, 325 | 32 to 43 | 514 to 637 |

Raising a weight requires CAP_SYS_NICE. Lowering the nodes' weights does not, but the kernel allows an unprivileged user
one such write per 100 ms, which is two minutes for 1,216 nodes. Grouping nodes into shared sessions would need an
intermediate parent for each group, and was not tried. Timers that no longer wait also no longer show an overloaded
machine, so the checker needs the nodes' own time in the run queue.

Small clusters first kept equal weights. On 2 cores, a restarting planner then saturated the machine for 5 s and cut the emulator from
0.19 to 0.13 cores. Nodes cannot tell that from slow links, and shed channels: the periodic demo without steering failed 5 of 8 runs.
With nine times the weight for the emulator and the load workers only, it passed 6 of 6.

Equal weights among the nodes put a whole shortage on the few that use most: origins and gateways, on which all others depend. With 18
edges and one origin of 100 channels on 3 cores, the origin got 0.2 cores, failed the planner's probes, and had its trunks declared lost.
The edges then used as much CPU for refused requests (10 per pair and second) as for video, so the origin never caught up. The supervisor now
makes each node's weight proportional to its CPU time in the last second.

| weights of the nodes | pair-seconds without live video, one figure per run |
| --- | --- |
| equal | 92.5%, 9.75%, 0.00% |
| proportional | 0.06%, 0.00%, 0.00% |

That scenario is at the limit of 3 cores: only one of the six runs passed. The cost of the refused requests is unchanged.

The weights do not help when the VM's host takes the CPUs. Of four full runs of `curlew-300 --seed 12` at `07ac02d`, the two on
a quiet host passed (worst keyframe p99 300 and 268 ms). The host withheld 485 and 226 s of CPU time from the other two, and
both failed: 210 and 248 pairs had late keyframes, of up to 734 ms, and there were 8 and 7 gap violations.

## The warm-up is a choice

The demand of time 0 has to be requested somehow. At first all 3,000 pairs of curlew-300 joined within 1.5 s. That is
four times the join rate of the 1,200-edge cluster, on a quarter of its nodes and with an empty plan. Nothing was refused
or lost, but the load workers ran over 100 ms late at p99, which makes a run invalid, and 515 pairs missed their p99. The
default is now 500 joins per second. `--warm-up 3` repeats the burst.
