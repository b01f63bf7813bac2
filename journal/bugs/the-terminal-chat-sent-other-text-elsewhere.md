# `shoal chat` and its client sent other text, or sent it elsewhere

- **Found by:** an independent test of the clients (model-run).

| How it showed | Cause | Fix |
| --- | --- | --- |
| When a tunnel dropped, a local cluster's model answered | The remote directory named loopback URLs | Those are taken only if the given URL has the port of one of them, on loopback |
| After a 429 behind a TLS proxy, the key went over plain HTTP | Every URL of the directory was taken | None without TLS follows one with it |
| A pasted line was cut at 4,095 bytes | The kernel edited the line | `readline` does. Where it can't, a line of that length is refused |
| "½ of £30" in Windows-1252 was asked as "? of ?30" | Such bytes were replaced | They are refused, in `--system` too |
| An app that grew its history in `on_text` got 409 at a failover | Each attempt encoded the caller's objects anew | The body is copied once |
| With `raise_for_status`, a 400 was retried until the deadline | The session's error looked like a broken link | The request turns that off |

- **Cost:** through a tunnel to a cluster on loopback, a chat has only that tunnel, and waits for it.
- **Mended later:** [a tunnel with the same port at both ends, and the worker](failover-to-another-cluster.md).
- **Tests:** `tests/cli/test_chat_input.py`.
