# C9: the proof of feasibility required nine times the rate of a channel

**Found by** an independent reading (by a model) of the checker.

**Symptom.** A 4 Mbit/s channel could be refused beside 35 Mbit/s of free capacity.

**Cause.** The proof assumed a frame with 1.5 s of data.

**Fix.** Each publisher connection records its largest frame, and the proof uses twice that. A run of 45 s rarely has a channel's largest
keyframe, so a factor of 1 would demand reservations that are unsafe. With a 200 kB keyframe, the channel now requires 17.8 Mbit/s.
Histories of earlier releases lack the field, and keep the old rule.

**Tests.** `test_rate_of_video_follows_its_largest_recorded_frame`.
