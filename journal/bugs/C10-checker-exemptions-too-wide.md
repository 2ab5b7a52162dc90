# C10: four exemptions were wider than their rules, and nothing checked the bill

**Found by** an independent reading (by a model) of the checker.

**Symptom.** The checker passed the histories of the tests below.

**Cause.** Each exemption asked whether a fault had happened, not whether it could explain the record.

**Fix.**

| exemption | now |
| --- | --- |
| A fault of the configured origin | Not while the backup origin serves the channel |
| The marker after an origin's kill | Only the one that spans the kill, after a frame of that origin |
| Delay below a slowdown | Only while no other path exists, and for 2 s after that |
| 2 s after the start of a pause | Only while another fault upstream withholds the frames |

A run also records the leader's last bill, which the checker compares with its own prices of the logged reservations.

**Tests.** `test_fault_of_the_replaced_origin_excuses_no_delay`, `test_origin_restart_exempts_no_later_marker`,
`test_cut_of_the_other_path_excuses_delay_below_a_slowdown_only_until_its_heal`,
`test_short_pause_has_half_a_second_unless_another_fault_withholds_frames` and `test_leaders_bill_includes_every_reservation_of_its_epoch`.
