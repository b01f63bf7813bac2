# Passwords and keys showed in errors and logs

**Found by** an independent test of the worker (model-run), for the first row. A search for its kind (model-run) found the rest.

**How it showed.**

| When | What was shown |
| --- | --- |
| A proxy refused a tunnel, as with 407 | Its password, in the worker's status line and in each command's error |
| A proxy's password had a `/`, a `#`, a bracket or a `€` | The password or a part, as a bad URL or host. The last two ended a worker with a traceback |
| The cluster's URL had a login | That login, in every error. With a key as well, a traceback |
| A request to the origin had a garbled header, as when the admin key is read from a file with Windows' line ends | The key, in the coordinator's log |
| A peer refused a file, under `log_level = "debug"` | The peers' key, in that log |

**Cause.** aiohttp's errors quote URLs and headers, and Shoal passed them on. Only the front kept such quotes out of its log.

**Fix.** Logins and keys are blanked where text leaves: in a command's error, the worker's status line, a chat's notes and each role's log (`terminal.py`).
No role's HTTP server logs the text of a request. A proxy's login is escaped before any parser sees it. A login together with a key is refused by name, since both need one header.

**Tests.** `tests/cli/test_secrets_unsaid.py`.

**Cost.** Two searches of each logged line. `origin_url` and `front_url` are given to every device, so they still can't hold a secret.
