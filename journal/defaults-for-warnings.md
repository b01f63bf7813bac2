# Defaults in place of warnings

A model-run reading of the manual listed each warning that stood for an unsafe default. None was measured, since none is on a token's path. [The key of `shoal up`](key-of-shoal-up.md) has its own page.

| The warning | Now | Rejected |
| --- | --- | --- |
| A TOML comment turned `local_only` on, so that 0.2.1 could still read the file. Stripping comments turned the guard off | It is written as a key, since nobody goes back any more. The comment is still read, in `config/legacy.py` | Dropping the reader: a stored file that `shoal coordinator` runs would lose its guard in silence |
| `store_uri` was plain text without `tls=true` | Beyond loopback, the URI must say `tls=true` or `tls=false`. The settings check it, so `init` and every command agree | A second setting, where the URI has one already. Adding TLS by default: a server without it then gives only timeouts |
| `origin_gbit` assumed 10 | `shoal init` asks, and suggests nothing. A script is told what was assumed | Requiring it, which breaks every script. Measuring it: `init` runs on another machine |
| A worker had no cap on traffic, while a tab has 50 GB a month | It asks at its first start, suggests 50 GB, and keeps the answer in a text file | A cap for all, which would put running GPUs to rest after an upgrade. Keeping it in `memory.msgpack`, whose damage is ignored, and would lift the cap |

## Who is asked

The first plan was to ask whenever the input is a terminal. But a script that somebody runs has one too, and would stop at the question. A background job would be suspended by reading it.
An interactive shell makes a typed command the leader of the foreground process group, and a script does not. So only that leader asks. The cost is that a launcher which stays as the parent is taken for a script.
A service is never asked, since Windows gives it a window. Nor is a worker that has run before.

## The URI

Looking for `tls=` is not enough. PyMongo ignores `tls=yes` and `tls=True`, and connects in plain text, so those are refused. It turns TLS on for `tlsCAFile` alone, so that is accepted.
The check sees only the hosts in the URI. A replica set that is named by a member on loopback may list others elsewhere.
