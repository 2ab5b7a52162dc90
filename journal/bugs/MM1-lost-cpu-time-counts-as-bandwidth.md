# MM1, FS5: lost CPU time counts as missing bandwidth

- **Found by** runs on virtual machines whose hosts had other tenants.
- **Symptom.** Streams ended with `capacity` on machines that were half idle.
- **Cause.** A poll's lag was a queue of the ingress, and any repeated stall of over 120 ms made every channel's path slow.
- **Fix.** Neither is [evidence](../shortage-evidence.md) now. On virtual time, a site that ran for 0.3 s of every 0.6 s lost 160 streams before, and none after.
- **Not shown.** No run with real steal has been repeated.
- **Second cause, found by that test.** A node that leaves a slow parent keeps receiving from it. If no other parent granted the channel within 1.3 s, the repair's range had expired,
  and the frames up to the new grant became a gap. They are now requested.
- **Third cause.** A stream that stayed late after a fault ended with `capacity` and "a backlog before a full link" whenever no link had a measured delay. With all pairs, that
  was the text of 92,141 of 171,119 ends, although no link was full. It now requires a catch-up; otherwise the reason is `delay`. This corrects the record, and saves no stream.
  See `test_end_of_a_late_stream_names_a_full_link_only_behind_a_backlog`.
- **Cost.** A process that lacks CPU time sheds a twentieth of its channels every 0.5 s, instead of the measured excess at once.
- **Test.** `test_site_that_loses_half_of_its_cpu_time_ends_no_stream`.
