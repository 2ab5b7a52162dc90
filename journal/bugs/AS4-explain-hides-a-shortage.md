# AS4: `explain` hides the shortage of a channel without a publisher

- **Found by** `test_event_is_reserved_and_what_cannot_be_served_is_explained`, as a regression of the estimates' knowledge of publishers.
- **Cause.** The planner gives a waiting pair the reason `no_publisher` instead of `capacity`, and now did so in the estimate too.
- **Fix.** The estimate assumes a publisher for the explained channel. The answer reports a missing one separately.
- **Cost.** None.
