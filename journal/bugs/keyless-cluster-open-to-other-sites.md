# A keyless cluster was open to other sites' pages, and listed its files to anyone

**Found by** an independent test of earlier reports' leads (model-run).

**How it showed.** While a plain `shoal up` ran, another site's page in its user's browser dialled the dispatcher's port, fetched
slices from the origin's, and was sent rows of the user's chats. And through a plain TCP tunnel, a stranger listed, read and
deleted all files.

**Cause.** Only the front looked at `Origin` and `Host`. All callers without a key share one account, which could be listed.

**Fix.** The rule moved to `ingress/sites.py`, and dispatchers and the origin apply it too. A dispatcher needs only `Origin`,
which browsers always send with a WebSocket. It never takes a page for its own because that matches `Host`, since a rebound name
would. Without a key, lists of files and batches get 401, so their 96 random bits keep them private, as a response's id does.
Chats stay keyless: a tunnel's caller can't be told from the user, and a chat shows nobody's data.

**Tests.** `tests/ingress/test_other_sites.py`, and `test_without_a_key_nothing_is_listed` in `tests/front/test_privacy.py`.
The first script for the tunnel gave its stranger a file's id and forbade his chat. It was replaced with one in which he must find
an id himself. Two tests in `tests/front/jobs/test_batches.py` now list with a key.

**Cost.** A program that lists files or batches on a keyless cluster needs a key. A join page that was opened under a name that
a keyless cluster does not know goes through the front's relay.

**The first fix had two faults,** which an independent test of it found (model-run). Such a page never joined, since it dialled
the relay under the directory's name. It now tries its own URL last, and then fetches slices there too. And another site's page
could fill its browser's cache by a fetch without `Origin`, and read the slice from there. The origin now sends `Vary: Origin`.
