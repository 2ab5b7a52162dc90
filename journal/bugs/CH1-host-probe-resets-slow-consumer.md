# CH1: the host probe of `subscribe` reset a slow consumer's stream

- **Found by** an independent tester (a model), on real processes. It was a regression of the fix for K31.
- **Symptom.** A consumer that was slower than its stream got `ClientPayloadError` instead of its last frames and `end` with `slow_viewer`.
- **Cause.** The consumer's own delay between two reads counted as silence. The probe reached a socket that the edge had closed after `end`, and the reset discarded its send buffer.
- **Fix.** Only a pending read counts as silence.
- **Cost.** None.
- **Test.** `test_slow_consumer_gets_the_records_in_the_send_buffer_of_a_closed_socket` in `tests/test_client_host_probes.py`.
