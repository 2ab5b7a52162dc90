# U30: a publisher is refused after 2^26 frames without an epoch

Found by a review of the project's code and records.

**Cause.** An origin's numbers stay below those of the next epoch, and a cluster without changes saved none. At 60 frames a second, they ran out after 13 days.

**Fix.** The leader saves an epoch if it has saved none for an hour. The highest permitted frame rate uses a ninth of the numbers in that time.

**Cost.** Up to 24 empty epochs a day.

**Test.** `tests/controller/test_control_plane.py`
