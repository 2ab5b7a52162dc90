# The final check of the promises

The [independent check](../benchmarks/independent_check/README.md) plays synthetic frames without TLS, and no HLS viewer, UDP input, priority,
drain or `apply`. So nothing had tested those together, under faults and at scale. A model that wrote none of the product listed the
promises and wrote [`experiments/promise_check`](../experiments/promise_check). Its clients and checker import nothing from relaytree.

```sh
python experiments/promise_check/run.py output/check --seed 4101    # under 4 minutes on 32 cores; needs ffmpeg
python experiments/promise_check/check.py output/check               # exits 1 for a violation
python experiments/promise_check/check.py output/check --plant-errors
```

## Method

| part | content |
| --- | --- |
| cluster | curlew-300, and a site of two edges behind one trunk of 3 Mbit/s: 307 nodes, 3 planners, 3 frontends and 16 link emulators. HTTPS with verified certificates, link TLS and tokens. `cluster up` has no HTTPS, so `start_cluster.py` calls the test bed's launcher with it. |
| video | 50 channels of variable-rate H.264 and AAC from ffmpeg: 25 pictures a second, 170 to 230 kbit/s. Three of five are published over HTTPS, and the others over UDP or RTP. Three quarters of the 40 general channels have a backup origin with its own publisher. |
| viewers | 700 lasting ones with Zipf popularity, 30% of them steered; a flash crowd on 150 edges; two edges with 35 more, so that they start workers; about 1,000 short sessions, half with `start=keyframe`; 19 that resume at another edge every 3 to 6 s; 19 of `stream.ts`; 38 of low-latency HLS. |
| priority | Nine channels fill the narrow trunk. Then one with a higher priority is requested. |
| faults of the data plane | In random order: kill, pause, isolation and SIGTERM of a busy relay; kill of the edge with most viewers; cut of the busiest trunk; isolation of a site; kill and pause of an origin; pause and kill of all planners, each with a relay's kill. |
| faults of the control plane | Every 5 to 11 s, overlapping those: kill, pause and isolation of the leader; restart of the leader or a follower with an empty disk, or with its disk from before the load; kill of a frontend. |
| operations | `event add`; drain of a relay, of an origin, and of a trunk that is then cut; one `apply` that swaps the origins of 12 channels and changes a third of the prices. |

Each picture carries one packet with its publisher and its index. So the checker finds every delivered frame, HLS part and
`stream.ts` picture in the bytes that were sent, and knows its send time.

## The promises

The sources are the customer's four promises, [guarantees](../docs/guarantees.md), and the manual's pages on the HTTP API, video, ingest, HLS, steering, operations and security.

| promise | rule | kinds in `check.py` |
| --- | --- | --- |
| order | Frames and gap markers cover each number once and in order, also across resumes and edges. | `order`, `numbering` |
| bytes | Payloads and keyframe flags are those published. No byte is missing between consecutive numbers. Starts and takeovers are at keyframes. | `payload`, `keyframe_flag`, `unmarked_loss`, `keyframe_start`, `switch_inside_gop` |
| gaps | Only downstream of a fault and within 2 s, with the three exemptions. None for planner faults, drains, SIGTERM or `apply`. | `gap` |
| repair | A live frame or `end` within 2 s. No end while a path remains, also without planners. No stale backlog after a pause. | `stall`, `interruption`, `stale_backlog`, `publisher_interruption` |
| cut-off and heal | A cut-off edge refuses after 2 s, and serves within 2 s of the heal. | `cut_off_edge_admits`, `feasible_refusal` |
| steering | Redirects stay in the site, and avoid dead edges. A killed edge's viewers are served within 2 s. | `redirect`, `viewer_failover` |
| delay | p99 under 400 ms for each pair, and for its keyframes. Lateness of over 1 s has a `late` record. | `delay`, `keyframe_delay`, `silent_lateness` |
| answers | Within 2 s. No feasible request is refused, and a refusal has a reason. | `slow_answer`, `no_answer`, `feasible_refusal`, `wrong_refusal` |
| priority | A higher one is served and displaces a lower one. Nothing else displaces a viewer. | `priority`, `interruption` |
| HLS | The published bytes in order, alike on every edge. Losses are marked. Parts follow within 2 s, and 99% are timely. | `hls_*` |
| epochs | Stored by a majority first, one hash for each number, adopted in order. Every replica finally has each epoch that a leader reported. | `unsaved_epoch`, `epoch_conflict`, `epoch_order`, `lost_epoch` |
| operator changes | Each command succeeds. The event and the applied topology outlast the planners' faults. | `operation`, `lost_change` |
| reservations | The byte limit holds in the sender's and in the saved epoch. Reservations fit trunks and egress. | `byte_limit`, `capacity` |
| loops | None at any instant. | `loop` |
| tokens and processes | A wrong token gets 401 or 403. No log has a token or a traceback, and no process exits. | `token`, `process` |

Not checked here: overload, slow readers, SRT, multicast, fMP4, renditions, browsers, token rotation, the bill and leases,
the offline commands, and more than one machine.

The checker is more lenient than the guarantees in four places. It compares bytes without the PAT and PMT. Any fault or heal excuses refusals for 2 s.
It accepts `capacity` during a planner outage. It trusts the event logs and link records that the product writes. The report counts what the second and third excuse.

`--plant-errors` changes a record so that 24 kinds of violation must appear, such as a repeated frame, a flipped bit, an unexcused gap, a lost epoch and a loop.
All 24 were found in the record of seed 4101. The first attempt missed `capacity`, because it had changed a second replica's copy of the event, which the checker does not read.

## Results

Each run has 329 processes and 26 faults in about 180 s, on 32 vCPUs. The second has `--viewer-count 850`, and shared the host with other load.

| | seed 4101, 1c3ca4c7 | seed 4202, 1ff23c2e |
| --- | ---: | ---: |
| pairs; requests | 1,697; 3,997 | 1,936; 4,712 |
| frames; HLS parts | 4,065,474; 30,245 | 4,827,730; 38,249 |
| epochs; links; subscriptions | 588; 14,742; 12,516 | 568; 14,506; 10,508 |
| delay p50; p99, ms | 80; 145 | 115; 194 |
| CPUs busy: mean; worst second | 54%; 77% | 79%; 93% |
| timer lag of the check: p99; worst, ms | 3; 100 | 27; 203 |
| 1. order, bytes, gaps and repair | kept | kept |
| 1. HLS | **17 stalls** of 2.1 s | kept |
| 2. delay and answers | kept | **2 late pairs, 2 slow answers** |
| 3. epochs | kept | kept |
| 4. reservations and loops | kept | kept |
| refusals that only the lenient rules excuse | 0 | 1, without planners |

The last run followed the last change of the code: seed 5303 at 9c2ceedf, with `--viewer-count 850`. It had 24 faults, 2,059 pairs, 4,757,789 frames and
37,028 HLS parts. The delay's p99 was 169 ms, and the CPUs were 63% busy. No rule about order, gaps, repair, delay, answers, HLS, epochs, reservations or loops was broken.
`check.py` still **exits 1**, for the first two finds below. Neither the checker nor the product was changed after it.

### With slowdowns, at 516e944b

Another independent tester (a model) added throttled trunks and relays, and slowed relays and leaders. Seed 4401 then ran once on a quiet host: 329 processes, 32 faults in 208 s, 1,676 pairs, 4,822,301 frames
and 36,638 HLS parts. The delay's p99 was 145 ms, and the CPUs were 53% busy. **`check.py` found no violation,** and found all 26 planted errors.

It counts, and does not reject, three HLS starts of over 2 s, 35 late HLS parts, and two `capacity` refusals without a planner majority.
A reviewer named three more leniencies of this version. Audio before a publisher's first keyframe escapes the checks of order and duplicates; the run had 77 such frames.
The 1 s for unmarked lateness restarts after each marked frame. The gaps of a slowed edge are excused.

## Finds

| find | outcome |
| --- | --- |
| In seed 5303, `drain` of the busiest trunk exited 1 after 2 s with "routes into chicago have no alternative to it". That site has 23 incoming trunks, and nothing was lost. A planner had restarted 1.6 s earlier. | Open: known issue DR1. The cause is not analysed. No stream was affected. |
| In seed 5303, an origin restarted inside a GOP of an RTP publisher. Its frames until the first keyframe gave 19 `payload` and `unmarked_loss` violations. | The checker lacks the documented rule that video before a publisher's first keyframe is discarded. In the frames of that channel, every packet was published, in that order, and no audio is missing. The earliest also lack the check's own stamp packets, whose PID is in no PMT; the manual does not state that. |
| After a planned change of origin, a client that follows preload hints got no HLS part for 2.1 s, and then ten at once. The former origin's last playlist had no hint. | Fixed in 31bad001. The longest wait is now 0.7 s. |
| In seed 4101, 25 of 38 first HLS sessions at cold edges waited 4.6 to 6.4 s for `index.m3u8`, without a fault. They began during the first joins, and 10 to 17 s after the publishers. | Open. It is the documented fallback when the earlier segments take over 1.5 s. |
| A new origin's first playlist begins with a gap that stands for no frame, also after a planned change. | Intended, because hls.js rejects a playlist of only parts. The checker now accepts exactly that one gap. |
| In seed 4202, two pairs that did not pass an isolated site had frames of 430 to 480 ms, 1.1 s after the isolation. Both passed one relay. The host was 90% busy. | Open: known issue K32. |
| In seed 4202, two joins that began during their origin's pause were served after 2.02 and 2.10 s, 1 s after the heal. The host was 90% busy, and the check's timers were 129 ms late. | Open: known issue C1. |

Three early results were errors of the check. Its HLS client fetched every part and every segment, and rightly got 429. It counted a restarted
origin as available before that origin's publisher had sent a keyframe. And it dated a publisher's `not_ready` at its next keyframe, up to 2 s late,
which gave two false violations in seed 4202: that origin had its epoch 0.41 s after its start.

## Releases

| check | result |
| --- | --- |
| `tests/released`: configuration, epoch logs, backups and run histories of 37c27de, 679ea37 and 5a5796e | They open whole. |
| A running 5a5796e cluster of 2 origins and 4 edges is stopped, origins first, and started with this release, already compiled | Viewers that resume have no frame for 4.9 to 6.1 s (two runs), and get one `origin_restart` gap. Revoked, overlapping and signed tokens, drains, an event and the bill are kept. |
| The backup of that cluster is restored by this release | The same state returns, and `status` names the lost epochs. |
| Programs of 5a5796e | Its Python client follows a steered channel. All 404 metric names and JSON fields that the old cluster showed, and all its command-line options, still exist. |
| `relaytree demo` from a wheel on 4 cores; from a `git+file://` URL on 2 cores | Passed at 4b068254 and at e2df80ca, in 57 to 63 s after compilation. |

## Changed tests

The same model reviewed every fault test and checker rule that was changed or deleted from f978af0f to 8150b213.

| change | verdict |
| --- | --- |
| The deadline of an HLS session's second edge became an expected failure. | Less strict, because no passing test had a bound. The defect was then fixed, and both bounds of 1 s are back. |
| The two CPU tests of an edge moved to virtual time. | As strict, and they now cover compiled writes. Writes of 5 ms make no frame late, so that case now requires that no stream ends. |
| The alert rules' test; the resume across a failover | Stricter. |
| The checker's `numbering` accepts a shift of the numbers without a new incarnation. | As strict. It requires rising numbers, and a grant by the other origin between the two ranges. |
| The checker's `viewer_failover` extends its 2 s by a publisher's stall. | Slightly less strict than necessary: the whole stall counts, even if it ends long before the deadline. The guarantees now say so. |
| The HLS waits after a change of origin; the repairs after a planner outage; the expected failures of WN1 and VT2 | Stricter, with the same workloads. |
| The tests of the poller, silent sites, frontends and stream groups follow changed internals. | As strict: their limits are unchanged. |
