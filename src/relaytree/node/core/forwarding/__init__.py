"""The sending of live, paced and replayed frames on granted subscriptions."""
