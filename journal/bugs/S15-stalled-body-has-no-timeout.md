# S15: a stalled request body held its connection

**Finder.** An independent tester (a model).

**Symptom.** A PATCH whose body stopped stayed open beyond 120 s.

**Cause.** aiohttp's idle timeout does not run during a handler, and `read_json_body` had none.

**Fix.** A JSON body must arrive within the idle timeout, or gets 408.

**Cost.** A 64 MiB topology needs 4.5 Mbit/s.

**Test.** `tests/runtime/test_request_bodies.py`.
