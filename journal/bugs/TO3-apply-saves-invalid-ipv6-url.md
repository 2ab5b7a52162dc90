# TO3: `apply` saved a mistyped IPv6 address

**Finder.** An independent tester (a model).

**Symptom.** An `http_url` such as `https://[2001:db8:::1]:8080` was saved. `apply` then ended with a traceback, and `/v1/targets` answered 500 on every planner.

**Cause.** The validation accepted any word in brackets, which `urlsplit` rejects.

**Fix.** Brackets must hold an IPv6 address. A topology that is already saved with another value still opens, and is listed in `/v1/targets`.

**Cost.** A file with a host name or an IPv4 address in brackets is now refused with its line.

**Test.** `test_brackets_hold_only_an_ipv6_address` in `tests/model/test_addresses.py`, and `test_mistyped_url_*` in `tests/controller/test_scrape_targets.py`.
