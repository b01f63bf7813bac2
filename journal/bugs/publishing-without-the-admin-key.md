# Anybody could replace the model

**Found by** an independent test of publishing and settings (model-run).

**How it showed.** With `api_keys = false`, `shoal model publish --admin-key a-guess` succeeded on the port that every volunteer
reaches. By reading, a coordinator on loopback behind a proxy had no keys at all.

**Cause.** The origin's guard hung on the setting for chats, and a loopback port was taken to be private.

**Fix.** The origin always asks for a key. The documented publish to a plain `shoal up` gives none, so a private coordinator's
origin hands out one of its own on an abstract Unix socket. I first meant to tell proxies by their headers, but a bare
`proxy_pass` or a tunnel adds none. For chats, keys are now on by default when `front_url` names another machine, and a `POST` that
a proxy says has come from one is refused until `api_keys` is set.

**What is left.** A proxy that adds no header, rewrites `Host` and is not named in `front_url` can't be told from a local client.
It opens chats, but not publishing or any other operator's route. Its request equals a local one byte for byte, so any fix would end the keyless local use.
Keys have since become [the default](callers-behind-proxies.md). That change first deleted the refusal of forwarded requests too, which opened
`shoal up` behind any tunnel. The refusal is back as `local_only`, which `shoal up` sets, so no coordinator has to guess that it is private.

From 0.4, [`shoal up` has a key](../key-of-shoal-up.md), which closes this.

**Test.** `tests/cluster/test_guards.py` takes the routes from the running roles, so a new one fails it until it is given a class.

**Cost.** Two defaults changed, and the changelog has the steps. 0.2.0's command needs `--admin-key` for this release's `shoal up`.
