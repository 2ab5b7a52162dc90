# WA1: a `late` record overstated the delay on a saturated host

## Problem

One run of 300 nodes on a saturated host had 17 `wrong_answer` violations, and its record was lost. Two saturated runs of the same scenario with 56 and
91 nodes on 5 CPUs had none. They had no unexpected status and no rejected PATCH either. But their `late` records exceeded the age of the previous frame by up to
231 and 214 ms, and the checker allows 400 ms. Errors add up along a path, so this is the probable cause. The 17 violations themselves were not reproduced.

## Cause

A poll reads the clock, and then the sockets. A process that is preempted between the two reads heartbeats that were sent after that time. Such a heartbeat seemed to
arrive before it was sent, which contradicted the link's bounds of the clock offset. The estimator took that for a new clock, and moved the offset by the whole
preemption. The next ping contradicted it again, and left only the bounds of that one slow exchange. Virtual time has no preemption inside a callback, so it never showed this.

## Fix

The estimator gets the time after the read, which is always a valid upper bound. The run with 91 nodes then had at most 32 ms of excess in 2,966 records, instead of 214 ms in 3,838.

## Not changed

The first ping of a link can wait for a starved parent, which made the offset up to 1.65 s too low until the second ping, one round trip later. The streams on that link
have then stalled for twice as long as the error, so no record exceeded the age of their previous frame. A bias towards the heartbeat's bound would hide the lateness of a slow link.

## A second cause

After that fix, one run of 300 nodes with random faults had a `late` record of 1,059 s, about the machine's uptime. A grant has the time of its parent's last keepalive, which
can be 0. The feed ignored that time only if the grant named its newest live frame, and a frame that an earlier grant has announced does not count as live. It now ignores the time whenever
a stream already has the named frame. A test of the feed reproduced the false delay; the run itself was not repeated.
