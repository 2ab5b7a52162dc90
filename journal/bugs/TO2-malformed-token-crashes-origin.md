# TO1, TO2, TO5: errors that quote invalid text

**Finder.** An independent tester (a model).

**Symptom.** A token whose header has a lone surrogate crashed an origin as an SRT stream ID (TO2), and got no answer from an edge (TO1).
`Expect` with a byte that is not UTF-8 took 85% of an edge, and logged 1 MB a second (TO5).

**Cause.** The token library's error quoted the unverified header, and that text could not be encoded for a report or a response. aiohttp answers `Expect` before
its middleware, and unexpected exceptions left the middleware before its pacer.

**Fix.** An error quotes nothing of an unverified token, and every `HttpError` has an encodable message. The pacer wraps aiohttp's whole handler. An unexpected exception
is a paced 500, and each kind is logged once a second. With the new task supervisor, TO1 would have stopped an edge, so a stream's error answer is now contained too.

**Cost.** The log has such an exception's type and stack, but not its text.

**Test.** `test_error_quotes_nothing_of_an_unverified_token`, the last two of `tests/runtime/test_malformed_requests.py`, and `tests/node/test_failure_policy.py`.
