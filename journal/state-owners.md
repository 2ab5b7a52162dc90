# Layers, and one owner for each part of a channel's state

**Problem.** Thirteen modules assigned the 61 fields of `Channel`, and eleven pairs of sibling packages imported each other. No module
could rely on an invariant, and the layer contracts allowed the cycles with `:`.

| counted syntactically | before | layers | and owners |
| --- | ---: | ---: | ---: |
| sibling packages that import each other | 11 | 0 | 0 |
| fields of `Channel` itself | 61 | 61 | 17 |
| writes to another module's fields in `node` | 343 | not counted | 311 |
| attribute chains like `a.b.c.d` in `node` | 120 | not counted | 172 |

Most of the remaining writes are the upstream manager's to `RouteState`, and those to links and subscriptions, which have no single owner yet.
Each step left `report.json` of seed 2 of the search byte-identical. That seed has an isolated site and a violation. The path of steady frames did not change.

## Decisions

| question | chosen | rejected |
| --- | --- | --- |
| Who assigns the route | One module, the upstream manager. Its former co-writers call its methods. | Methods on `RouteState`: about 50 setters would hide the state machine and protect nothing. |
| Who assigns the other parts | Their own methods, because several layers cause their changes. | The manager of children: five modules below it request notices. |
| Fields with one writer | They stay on `Channel`, under the same test. | A part for each. |
| Enforcement | A test on the syntax tree. It recognizes a part by its variable's name. | Read-only properties, which cost a call on every read. |
| `origin` above `subscriptions` | A protocol with the three methods that a grant calls. | The reverse order, since a switchover needs the child's missing frames. |
| Links | `connections` drives subscriptions; `links` has one link's shaper and meters, below the state. | One package, which was on three of the cycles. |
| The name `simulation` | `bill_model` for the planner's simulator; `virtual_time` keeps its name. | Reusing `simulation` for the latter, which would give old paths a new meaning. |

## Code for earlier releases

Pacing notices and ingest times have their own messages. Operator commands refuse a leader of another version, instead of tolerating each
missing field; `backup` and `export` work with any. The readers of stored formats stay. So do `expiry_history`, `stale_frames` and
`missed_failovers`, which still have callers.

## Expected failures

Each names its exception and is strict, except K33, which measures the host. Six depended on real time, and now run on virtual time.
CJ2 does not occur there with trunks of 45 ms (12 runs, stalls of about 1.6 s), although it did on real processes, so its test adds 70 ms.

## The partial simulator

`SimulatedCluster` remains, under about 70 test functions. Nine more moved to virtual time with their limits unchanged, at about 12 CPU seconds a case.
The rest need one of these first:

- a placement of the planners, for joins that are far from the leader;
- faults of a single link, and throttles with a fixed rate;
- new seeds. Many pin a race that has no meaning under other timing.

A tenth test showed VT5: behind a trunk that has slowed from 300 to 410 ms, 6 to 10 of about 25 refusals say `unreachable` instead of `delay`.
The partial simulator's test checks only the last one. Using the measured round trip in `answer_delay_s` changed nothing.
The cause was that the last frames of a closed subscription restarted the link's silence timer before the next request could be answered. That is fixed.
