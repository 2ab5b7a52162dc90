# A new user's trial, and the code's assumptions about its platform

All development had used one interpreter (3.11.7), the newest libraries, root, and the built-in scenarios. A model that
had written none of the code followed the README and docs/ from a fresh clone, as an unprivileged user with an empty
environment, and then changed one part of the platform at a time. The machine was shared and often saturated.

## What worked unchanged

- `scripts/demo` on 2 cores passed in 166 s from cold: 60 s to install, 51 s to compile and 53 s to run.
- Small scenarios gave valid plans and simulations, and passed `run`: one edge, one site, a ring of one-node sites, an
  origin among edges, an unreachable site, a tight trunk, per-channel bounds and zero egress. Each refusal had the
  expected reason.
- The deployment guide as 11 separate processes, each with only its own files, with and without TLS. With TLS, four
  ffmpeg players had no decode warning through two drains and an `apply`. Operator commands took 0.5 to 2.2 s.
- `systemd-analyze verify` accepts the units, and `promtool check rules` the alerts. The units were not started.

## What failed

| condition | failure | change |
| --- | --- | --- |
| conda-forge's Python 3.13 or 3.14 | Every node stopped at its first link: `socket` has no `TCP_NOTSENT_LOWAT`. | Use the kernel's constant. A scan of the source found no other missing attribute. |
| Debian 12's Python 3.11.2 | `except*` wraps what its handler raises in a new group. A planner's bad input gave a traceback and status 1, on which systemd restarts it without end. | Unwrap the group in a plain `except`. |
| SQLite 3.54 | A truncated log gives `SQLITE_IOERR_SHORT_READ`, which counted as an intact file on a failing disk. | It counts as damage, so the replica discards the file and catches up. |
| aiohttp before 3.14.4 | The idle timeout starts only after a first request, so silent connections stayed open (aiohttp pull request 13681). | Raised the bound. The new test fails on 3.11.0. |
| msgspec 0.19 | Its errors are not `ValueError`, so a malformed link message escaped its handler. The fuzz test found it. | Raised the bound to 0.23, the version that is tested. |
| typer 0.15 with a current click | `--help` crashed. | Raised the bound. |
| read-only installation and no home directory | numba found no cache directory, and even `--help` crashed. | A private directory under the temporary one. A shared one was rejected, because numba executes its cache. |
| `ulimit -n 1024` | The demo refused to start: it asked for 1,076 descriptors. | The base requirement is 768. |
| a node name with a slash | `run` crashed at the event log's path. | One encoding for all file names. |
| a channel called `..` | HTTP clients remove it from the path. | It is bad input. |
| a small cluster's dashboard | The delay was blank in most seconds, because nodes report it every 5 s. | A window of 6 s. |
| the demo's summary | 1,433 frames in gaps stood beside "passed" and no lost frame. | A line explains it. |

The demo then passed on 3.13, installed from a git URL, read-only, without a home directory and with 1,024 descriptors.
It also passed on 2 cores from a wheel, on 3.11.2 and read-only. The lower bounds were tested by installing exactly them (`uv pip install --resolution lowest-direct`) on 3.11.2. The
tests outside `tests/end_to_end` were run there and on 3.14.

## Slow commands

`--help` imported every command, with numba, SciPy and aiohttp: 7.4 s on the saturated machine. It now lists them from a
table, in 0.3 s on a less busy one. A preview planned with and without the change in sequence. Now the two run in
parallel, for twice the memory, and `explain` computes only the one that it needs. On `curlew`, without a cluster and on
2 shared cores, three alternating runs took 5.5, 4.5 and 4.8 s before and 4.0, 4.7 and 3.7 s after, with equal bills.
The gain is small and within the noise of that machine.

A wrong guess: a 3-node plan on a full trunk took 0.3 to 0.6 s, which looked like a kernel that `compile_kernels` had
missed. A profile showed the rounds of capacity negotiation instead.

[platform-assumptions.md](platform-assumptions.md) compares the code with the documentation of what it runs on.

## A second trial

Another model that had written none of the code repeated the trial from a fresh clone: the demo, a network of its own
of 6 nodes as 12 separate processes with both kinds of TLS, and every operator command. Two ffmpeg players decoded
consecutive pictures without a warning through three drains, a relay's SIGKILL, an `apply`, and in a second run through
`renew` and a rolling restart. VLC 3.0.24 played the first minute over HTTPS with no demuxer or decoder error.

| finding | change |
| --- | --- |
| `bill --by link` took 55 s on `curlew`; the same rows as CSV took 1.9 s. | The time was in `rich.table`. Six lines align the columns instead: 4.1 s. |
| `explain` of a pair without viewers took 8.3 s on `curlew`. | It ran two full plans, for which no join waits. It now plans only the next 2 s: 4.6 s. |
| `apply` and `event` printed nothing for 9 s. | A spinner. The rest is a new worker that restores the plan and runs two full plans. |
| Of 372 variants of the six scenario files, none crashed or was misread, but headers in words were refused. An optional column so spelled would have been ignored. | Headers are normalized, and roles and actions ignore case. |
| `replace`, `restore` and `renew` ignored `RELAYTREE_CONFIG_DIRECTORY`; there was no `--version`. | Added. |
| An unwritable path exited 1 in some commands and 2 in others. | One rule by errno, in one function; four local handlers are gone. |
| The version of the epoch log was checked after its header and tables were decoded. A later layout would have counted as damage, and the replica would have set its log aside. | Every stored format checks its version before any other field. |
| A follower's dashboard answered 500 just after `apply`. | Nodes reported indexes that its plan did not have yet. One function limits demand to a topology; `export` and the bill had their own copies, and previews had none. |
| A step of the leader's wall clock by a year billed a year, evicted the history, and then billed nothing for a year. | A proposal carries the monotonic time since the leader's previous one. Clamping the wall-clock difference was rejected: it cannot tell a step from an outage of the planners. |
| Certificates could not be renewed. | `renew` keeps the authority's key, so old and new certificates overlap. A new key needs two rolling restarts and changes the link secret. |
| `init` synced nothing. | Each file and directory is synced, from 16 threads: 4.5 s for 1,216 nodes. |

## Left

In a ring of one-node sites, the planner left a pair unprotected although two disjoint paths existed: its primary and
backup paths shared their first relay. Killing that relay still lost no frame, with a stall of 179 ms.
