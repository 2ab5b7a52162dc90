# The whole network on many machines

## Questions

One host with 32 vCPUs carries about 6,000 of curlew's 500,000 pairs on 1,216 real nodes, because each wake-up of a node is slow
([whole-network-cpu.md](whole-network-cpu.md)). The control plane has had all pairs only with simulated nodes. These questions therefore need more machines:

1. With 100,000 pairs, and then with all, do real nodes, frontends and planners serve 99.9% of the frames on time and end no stream, through the
   kick-off, a gateway's crash, a site's loss and a leader's loss? Is a cold start served within 60 s?
2. Does the kick-off of `benchmarks.full_load`, with 25 edges and 1,000 channels at full bitrate, end no stream? Each edge needs its own cores and network queue.

## Size

Six edges with 180 pairs each took 0.065 core per edge on the development host. The borrowed machines run cold Python 3 to 5 times as slowly
([many-machines.md](many-machines.md)). So 100,000 pairs should take 150 to 200 of their vCPUs, and 32 machines with 8 are the smallest set that is likely to fit.
The size for all pairs follows from that run.
