# A model that nobody chose served

**Found by** an independent test of publishing (model-run).

**How it showed.** A publish that was stopped with Ctrl-C took effect after a later one had been confirmed. One 503 from the slice store, after a new secret, retired the serving version in favour of a staged one.
And a staged version served once the coordinator went back to 0.2.1.

**Cause.** The commit went on after its client had gone, and overwrote whatever had been written meanwhile. Any complaint of an origin counted as a lost file.
A staged version was stored as the wanted one, with the word to stage under a key that 0.2.1 does not read.

**Fix.** A commit reads its three records when it begins, writes each by a swap, and writes nothing once its client has gone. A client that still waits commits again, and is then the latest to finish.
`cluster/wanted` names only the version that is to serve, and `cluster/staged` the staged one. That record names the version that it stands beside, not a revision, since a restore keeps no revisions.
Causes that may pass are reported as `hindered`, on which no leader acts. A staged version never serves by itself, even if the serving one is really lost.

**Tests.** `tests/origin/test_commits.py`, and `tests/steward/test_random_publishing.py`.

**Cost.** Staging needs every coordinator at revision 6. A cluster that has lost all copies of its serving version stays down until the operator publishes, also with one staged.
A version that 0.3.0 staged stays staged, in its old form, until it is published again. The leader reads one more record a round.
