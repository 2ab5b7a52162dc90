# DE2: the backlog of a long stall made periodic streams variable

- **Found by** a developer (a model), on 24 edges whose processes shared one CPU for 20 s. 11 of 100 periodic streams got variable descriptors, which
  last until a stream ends, and the bill stayed at 549 instead of 240.
- **Cause.** After a stall of over 5 s, the meter allowed 0.5 s for the whole backlog. It took the rest for a higher frame rate. So did 679ea37.
- **Fix.** The lag above 5 s stays available for 10 s after it last grew. One repetition of the case changed no descriptor.
- **Cost.** After a pause of over 5 s without a backlog, a frame rate above the declared one can go unmeasured for 10 s. Larger frames are measured as before.
  The same holds after a long period below the declared frame rate. Its lag grows without bound, but expires too. After 2 h at 15 of 30 declared fps,
  45, 60 and 120 fps are measured after 10.6, 10.2 and 10.1 s, instead of 10.6, 5.2 and 1.8 s.
- **Remains.** A backlog that takes over 10 s to arrive can still change the descriptor.
- **Test.** `test_slow_backlog_of_a_long_stall_keeps_the_declared_descriptor`.

First plans of curlew-300 with the descriptors 40 s after a stall of 12 s, whose backlog arrives at ten times the rate:

| stalled streams | 679ea37 | before | after |
| --- | ---: | ---: | ---: |
| none | 377 | 451 | 451 |
| 12 | 693 | 884 | 451 |
| 100 | 1,049 | 1,489 | 451 |
