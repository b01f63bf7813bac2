# A write that came late bound an id that had been freed

**Found by** an independent test of the core (model-run).

**How it showed.** A coordinator was cut off for 14 s, and eight requests got 503 `store_away`. After the cut and a publish, three of their retries got 410, though they had never run.

**Cause.** The front found no binding after the cut, and took the id for free. The binding's write arrived after that, probably because the kernel goes on sending what a closed connection was given.

**Fix.** Freeing an id always writes a void binding, unless another attempt has bound it. A late insert then meets a taken key, and a late swap another revision.

**Test.** `test_a_bindings_write_that_arrives_after_its_id_was_freed_binds_nothing`.

**Cost.** One small record for each id that was refused while the store was away, written when it is back.
