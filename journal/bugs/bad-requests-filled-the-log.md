# Bad requests filled the log

**Found by** model-run testers (`odd_header_floods_the_log`, `garbled_requests_flood_the_log`).

**How it showed.** Each malformed request logged a traceback, with no limit: 12.4 MB in 6 s from one address without a key.

**Cause.** Only lines with fields were rationed, and not those that go through `logging`. And Python's parser of headers raises TypeError for some values of `Content-Type`.

**Fix.** Any error of that parser is a refusal. aiohttp's lines about garbled requests come out of the strangers' ration.
Every other line of code that logs a warning or an error has a ration of its own, so the next such bug is bounded too, and hides no other line.

**Tests.** `tests/process/test_logs.py` and `tests/dispatch/test_cycles.py`.

**Cost.** One warning that is repeated over 1,000 times in a burst loses lines. They are counted.
