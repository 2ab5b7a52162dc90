# Repairs after the loss of a large site

## Problem

With all 1,216 nodes on one host and 5,300 pairs of 5 frames a second, the pause of Atlanta's 76 nodes ended 51 to 389 streams at other sites.
[whole-network-cpu.md](whole-network-cpu.md) blamed the sum of the verdict, the epoch and the new subscriptions. A trace of every request showed
that the local repairs delayed all three.
