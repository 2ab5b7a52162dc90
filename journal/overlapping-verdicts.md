# Verdicts on a contended host, and beside a second fault

## Problem

`test_random_overlapping_faults[2-5-without slowdowns]` failed about one run in 16 on a host with steal time. A relay is killed and restarts, and a trunk is cut 0.5 s later.
In the recorded run, the relay's verdict took 1.1 s, the cut of 1.7 s got none, and 4 streams ended. The same scenario fails at the same times on virtual time with
`core_count=1` and `cpu_time_scale=6`, and with real processes if three clusters share three CPUs. Traces of every probe showed these causes.

| cause | evidence | change |
| --- | --- | --- |
| A prober adds twice its host's delay to a probe's timeout, but the frontend waits only 0.3 s longer. From a mean wait of 3.75 ms for a CPU, a failure was never reported, so no cut of any duration got a verdict. | Both probes across the cut ended as `NO_ANSWER` in every round. | The leader counts both as failed at their usual timeout, if the reporter still suspects its parent, both probers have answered a ping, and the witness has succeeded in under half of that time. |
| The child's suspicion timeout grows by up to 0.5 s on such a host, and the probes started only after it. | The first suspicion came 0.7 to 1.0 s after the cut. | After 0.3 s of silence, the child reports the link as quiet, which starts the probes and no repair. It does so once in 10 s, and never on a saturated host. |
| The suspicions of a restarted relay last until its links reconnect. Each round for them started the checks of up to ten detours for each reporter, and checks for a partition. | 111 probes in 0.5 s. A successful probe then took 0.6 s instead of 0.1 s. | A suspicion that predates a return or a successful probe starts no early checks. After a success it is probed once a second, unless its reporter is blocked. The detours of one site share a ping. |
| A slow leader looks silent, so all four followers probed too. | With real processes, pings then took 1.4 to 2 s. | A follower's own stall does not count as silence. After a silence that ended without an election, it waits for the election timeout, for 10 s. It starts no periodic trunk checks. |
| A site had one probe round at a time, and a node's verdict waited for all of its probes. | A crash was first refused at 19.48 s and decided at 19.89 s, after the probes of a neighbor that had answered its ping. | A further suspect gets a second round at once, unless the site has over four. A node's verdict waits for no probe of a peer that has answered its ping. |

## Gains

On virtual time with `core_count=1`, `cpu_time_scale=6` and `message_cpu_time_us=30`, where a wake-up waits up to 60 ms:

| version | verdict on the cut | violations in the run |
| --- | ---: | ---: |
| before | none | 17 |
| fewer probes, second rounds, and the witness's time applied at the frontend's deadline | 1.64 s | 6 |
| the early report too | 1.20 s | 8 |

The changes in the second row were made together, so their separate gains were not measured. Each has a test that fails without it.
With a fixed host delay of 0.2 or 0.5 s and free CPUs, a cut ended streams before, and ends none now.

## What remains

That one-core run still ends the 4 streams, because the epoch and the new links take another 0.55 s there. Real processes on overloaded CPUs showed the same: planning steps took 0.2 to 0.4 s.
No spare is reserved for a cut trunk, so its repair always needs an epoch. These changes make the failure rarer, and do not exclude it.

## Not chosen

- **A cap on the prober's extension.** Working probes took up to 0.64 s on that host, so it would have made working trunks lost.
- **The same rule for nodes.** A paused node and a starved one look alike, and a wrong verdict ends its viewers' streams. Children repair a paused relay by themselves.
- **Detour checks without a witness.** A second cut can also silence the peer's ping.

## Costs

- If both probers stall for a whole timeout just after their pings, a working trunk is lost until its next probe.
- A fault that follows a disproved suspicion of the same link is probed up to 1 s later, unless the reporter is blocked.
- For 10 s after a slow leader, a verdict during an election is 0.2 s later.
- Each round across a trunk also pings the reporter.

**Tests.** `tests/controller/test_overlapping_faults.py` and `tests/virtual_time/test_timely_verdicts.py`.

Of seeds 9001 to 9100 of `relaytree search`, 18 failed before and 17 of those after.
