# H5: slow name lookups blocked every link

**Finder.** An independent tester (a model).

**Symptom.** With lookups of 1.5 s, a restarted edge never connected.

**Cause.** The lookup counted toward the 1 s connect timeout, and its result was then discarded. Control connections had the same
mistake.

**Fix.** `runtime/resolver.py` lets a lookup finish, shares it between connections, and keeps its result. Each connection still
asks again, but uses the previous result if the answer takes over 50 ms or fails. The first connection to a name waits for one
lookup.

**Cost.** While the resolver is slow, one attempt can go to a name's previous address.

**Test.** `tests/runtime/test_resolver.py`.
