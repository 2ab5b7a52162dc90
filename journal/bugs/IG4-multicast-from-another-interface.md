# IG4: a multicast channel carries another interface's program

Found by an independent tester (a model).

**Symptom.** Two channels had the same group, port and private source on different interfaces. One carried the other's pictures, and was
`healthy`.

**Cause.** Linux gives a group's datagrams to every socket that is bound to it, on whichever interface another socket has joined.

**Fix.** IPv4 sockets turn off `IP_MULTICAST_ALL`. IPv6 memberships are not checked by interface at all, so there the socket filter compares
the interface index. `SO_BINDTODEVICE` would serve both, but requires a capability before Linux 5.7.

**Cost.** With IPv6, the other interface's datagrams count as `rejected_datagrams`.

**Test.** `tests/node/ingest/listeners/test_multicast.py`
