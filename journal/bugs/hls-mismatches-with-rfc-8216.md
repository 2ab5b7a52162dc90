# Small mismatches with RFC 8216

Found by an independent tester (a model), mostly from the code.

| symptom | cause | fix | test in `tests/node/output/hls/` |
| --- | --- | --- | --- |
| `_HLS_msn` was ignored if the query had a slash. | The worker's pattern for a resource excluded slashes. | It excludes them only before the query. | `test_query_with_a_slash_keeps_its_directives` |
| Parts at 14, 18 or 23 frames/s had under 85% of the target. | Every rate from 14 got the short target. | A rate gets it only if whole pictures fill 85% of it. | `test_parts_of_video_fill_their_target_at_any_frame_rate` |
| After a change of origin, hls.js got 404 for an `EXT-X-MAP`. | The placeholder's map had a discontinuity number that no segment has. | It has the map of the next segment. | `test_placeholder_has_an_initialization_section_that_exists` |

Two stay. `Range` is ignored, which HTTP permits, and no playlist has byte ranges. A part that a freeze prolongs is listed with the target duration, because a longer one
would be invalid too. The next segment's date has the exact time.
