"""Both sides of a subscription: admission, joins, repairs and moves."""
