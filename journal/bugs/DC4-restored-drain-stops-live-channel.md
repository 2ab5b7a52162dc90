# DC4: `restore` stopped a live channel if its origin was drained in the backup

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** All streams ended with `no_publisher` until a second `undrain`.
- **Cause.** The restored plan closed a channel that had started after the lost `undrain`.
- **Fix.** A report of a lost epoch reopens the channels that are active and have a publisher at that origin. The drain stays in force, and is unsafe.
- **Cost.** A publisher that really stood by there starts after such a loss.
- **Test.** `test_restore_of_a_drain_*` in `tests/end_to_end/test_drained_origin_reuse.py`.
