# Floods of connections wait in the process, not in the kernel

**Problem.** Listeners accepted within a CPU budget, so a valid connection waited in the kernel's backlog behind the whole flood (U11). Edges had
no such budget, because a kick-off looks like a flood until its requests arrive (IN2, LM8).

| option | result |
| --- | --- |
| A limit of connections per address | Not built: a proxy or a NAT carries thousands of viewers. |
| Serve the newest connection first | Not built: clients that reconnect when served keep the top of the stack, so a valid one that misses its turn starves. |
| Charge an edge's connections at their start, and refund them | Not built: the budget's burst would allow 16 handshakes in flight, or about 270 a second on paths of 50 ms. |
| Charge them when they close without a token | Not built: 14,000 that arrive at once and stay open would all pass. |
| **Accept at once, and start connections in turn by address** | Chosen, with the three rules below. |

- At an edge, an address may start 512 connections before they are charged. Each one that authenticates pays for two, and raises that credit, so a proxy is not limited.
- Within an address, connections start in order. Once any has waited for 1 s, those younger than 0.25 s go first. That also admits a valid
  client behind the flood's own address, unless the flood opens connections faster than the budget without waiting for answers.
- Unauthenticated connections hold at most half of the connection limit. Beyond it the oldest is closed.

`python -m benchmarks.floods`, whose valid clients share the flood's address. One run each on a shared host, before on two CPUs and after on four.

| case | failed joins of 8 before | after |
| --- | --- | --- |
| `edge-headers` | 6 | 0 |
| `edge-headers --tls` | 4 | 0 |

## Two first choices failed

A fixed credit of 256 split a burst from one address into rounds. With 500 HTTPS viewers at once on one core, the last answer took 0.61 to 1.41 s in four bursts, against 0.58 to 0.88 s before.
With the growing credit, 1,100 viewers had a median of 1.22 s and a maximum of 2.25 and 2.42 s, against 1.17 and 2.12 s (`benchmarks.edge steps`).

Charging each handshake to a fifth of one CPU allowed 167 connections a second, whatever the edge's size. An independent tester then starved a quarter of the valid joins behind a proxy with 250
preflights or expired tokens a second (RE1). The fifth now covers only the relay process, and the handshake rate follows the workers. That script has no late join at 250 a second on two CPUs,
or at 600 on four. The table's runs precede this change. After it, `edge-headers --tls` on two CPUs, which the flood shares, failed 1 of 8 joins, and on four CPUs none.

At first that order held only within an address. With 2,500 addresses above the budget, their turns formed one growing queue, and every new viewer waited in it (RE4).
Overdue connections and debts now get only the budget that recent connections leave.
