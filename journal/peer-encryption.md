# Probes and requests between nodes are sealed with the link secret

**Problem.** Only links used TLS. Probes and the requests of `control/peers.py` were readable, their proof covered no nonce of the server, and a
probe's answer had no proof (LM6). An edge in a metro of 30 sends and answers up to 120 probes a second on its forwarding loop.

| option | result |
| --- | --- |
| Mutual TLS on each connection | About 7 ms of CPU time for both ends with asyncio's streams, against 0.25 ms for a probe, and another round trip within the deadlines of failure detection. |
| One lasting TLS connection for each pair | Not built: a probe must open a connection to tell a crash from silence, and the first one to a distant node would still need the handshake. |
| Timestamps against replays | Not built: nodes tolerate wrong wall clocks. |
| **AES-GCM under keys from the handshake's transcript** | Chosen, with and without link TLS, so there is one path. |

A request with an effect waits for a challenge: a redirect notice, a reservation, and standby, switchover and session requests. Plain probes and pings
stay at one round trip, and a tunnel's acceptance already follows the server's offer. A switchover uses the challenge as its first round-trip sample, which replaces an empty exchange.

A node also rejects any of its latest 16,384 hellos. After a restart or beyond that, a recorded probe or ping gets one answer that its sender cannot read.

These connections authenticate the cluster and the server's name, but no certificate, and have no forward secrecy. They carry counts, indexes and session IDs.
A tunnel's content has its own mutual TLS.

Steering probes now begin with the management magic. Their answers grew from 1 to 35 bytes, which the test bed would count against a link's reservation.

CPU time of both ends in µs, on loopback, as the mean of 500 exchanges. Three alternating runs on a shared host, whose noise exceeds the difference:

| exchange | 9b0c0df9 | sealed |
| --- | --- | --- |
| probe | 219, 290, 516 | 264, 232, 245 |
| probe that reserves capacity | 261, 230, 497 | 277, 272, 217 |
| redirect notice | 311, 251, 559 | 484, 318, 266 |
