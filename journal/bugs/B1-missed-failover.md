# B1: a heal replayed 3 s of the backup origin to live viewers

**Finder.** An independent tester (a model), on real processes.

**Symptom.** A metro that held the active origin was isolated for 6 s. Its viewers stayed live while the other sites failed over. At the heal
each got a gap marker and 94 frames of the backup origin, up to 3.0 s late, whose content it had seen.

**Cause.** An edge that adopts a failover requests every frame of the new origin, however late it adopts it.

**Fix.** An edge continues at the new origin's live frame if it had no leader contact, skipped the failover's epoch, and was served until the last 0.5 s.
Requiring a healthy path at the adoption failed, because the former origin may adopt first and close it. Three live runs then had no late frame.

**Cost.** That edge cannot serve a resume from the skipped frames. For MPEG-TS, see `X3-frozen-player-after-missed-failover.md`.

**Open.** The gap marker still comes at the heal. The numbers must jump, and the only alternative is to end working streams during the partition.

**Short partitions.** Leader contact is sampled each second, so partitions of 1.3 and 1.7 s still gave 9 and 22 late frames. An edge that had frames until the
adoption now also skips if the grant shows that the new origin's first frame would be late. Both cases then had none. Such an edge requests a replay one round trip later.

**MPEG-TS.** If the new origin's next keyframe is over 2 s away, its frames permit only a repeat from the latest keyframe or a [frozen player](X3-frozen-player-after-missed-failover.md).
Avoiding both requires the former origin to serve those edges after the heal, until that keyframe. That is not built: it stops when it adopts the failover, and its tree has no reservation in the new plan.

**Test.** `tests/node/forwarding/test_partitioned_origin.py`.
