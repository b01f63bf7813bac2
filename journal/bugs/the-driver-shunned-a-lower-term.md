# The driver shunned a primary with a lower term

An independent test (model-run) forced a member that had missed some elections. A healthy coordinator then gave 503 until it was restarted. We met the same when members went from a trial back to the live store.

PyMongo remembers the highest term, and marks any primary below it as stale. `MongoStore` now makes a new client when it has no primary and shuns one. A deposed primary still confirms nothing, since every call needs a majority.
The driver tells this only in an error's words, so `tests/store/test_lower_term.py` checks it against a real server.
