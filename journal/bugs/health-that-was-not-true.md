# A coordinator that could not serve said that it could

**Found by** an independent review across modules, and a test of settings (both model-run).

**How it showed.** With the front's thread for SQLite stopped, every chat got 503 for minutes while `/readyz` gave 200. After a
renewal that lacked its key, the old certificate expired while the metric said 90 days.

**Causes.** A role's pulse proves only its event loop. And expiry was read from the file, not from what was being served.

**Fix.** The threads for SQLite, tokenizing and grammars get a probe each second. One that stands still fails `/readyz` after 15 s,
and ends its role after 90 s. Threads that load or hash a model are not watched, since their work has no bound. Each process
remembers the certificate that it took, and the origin, which uses all of them, reports and warns.

The systemd unit also lacked `OOMPolicy=continue`, so one parser killed for memory would have stopped every role. That was read
in systemd's manual, and not tried.

**Tests.** `test_a_hung_thread_fails_readiness_and_then_ends_its_role`, `tests/test_threads.py` and
`test_expiry_is_that_of_the_certificate_in_use`.

**Cost.** A disk that hangs for 90 s now ends the chats of a lone coordinator's front.
