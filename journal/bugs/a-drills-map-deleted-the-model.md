# A folder from a restore drill made all delete the serving model

Found by an independent test of the operator's tools (model-run). It was never released.

**How it showed.** A spare host rehearsed a restore, and later took a dead member's place with that folder. While the store started, the others took
the drill's map, and deleted the serving version. Every chat got 503 until it was published again.

**Cause.** [States were ranked by when their store began](a-stale-map-deleted-the-model.md), and a drill's is later than the live one. And an origin deleted files on a peer's word.

**Fix.** A steward that has a state takes a peer's only if that is of the same store. A clone's is, so a state from a peer is also marked as hearsay, and nothing is deleted until the store confirms it.

**Tests.** The peer from a drill, and `test_a_model_is_deleted_on_the_stores_word_and_not_on_a_peers`, in `tests/store/test_restores.py`.

**Cost.** A field in the state, which 0.2.0 ignores. A coordinator that missed a restore keeps its old map, and one that hears only peers keeps retired files, until the store answers it.
