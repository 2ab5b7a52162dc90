# Replacing the main publisher inserted old frames of the backup encoder

- **Found by** an independent tester (a model), as a lead.
- **Symptom.** On a channel without `backup_origin`, viewers got the `role=backup` encoder's retained GOP, up to 1.5 s old, between the old and the new main publisher.
- **Cause.** The old publisher was ended when the new one connected, so the backup took over until the new one's first frame.
- **Fix.** The replacement waits for that frame also if a second encoder is connected to the origin, as it does on a channel with a `backup_origin`.
- **Cost.** The replaced publisher gets its 409 that much later.
- **Test.** `test_replacement_of_the_main_publisher_inserts_no_frames_of_the_backup` in `tests/node/ingest/test_publishing.py`.
