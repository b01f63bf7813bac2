# A dispatcher kept every retired version's check keys in memory

**Found by** [an hour's soak](../last-checks-of-0.3.0.md#the-soak), in which dispatchers, engines and workers kept growing.

**How it showed.** In a new soak of 15 minutes with the toy, a dispatcher's heap grew by 1 MB with each of ten publishes, and then stayed level. It held the keys of all eleven versions. A real layer's keys take 23 MB.

**Cause.** A closed pool still named its last holders, and they named it. That cycle went through a NumPy array, where Python's collector does not look.

**Fix.** Once a closed pool's holders have left, it is arranged once more, with none.

**Test.** `tests/dispatch/test_retiring.py`.

**Cost.** None.

**Engines and workers showed no leak.** The engine's heap fell back with each publish, to between 29 and 41 MB. Without publishes it grew by 37 MB a minute, at about 600 chats a minute, which [stay cached](../../docs/engine.md) for an hour or until `kv_cache_gb` is full.
The worker grew with each publish, since it keeps spare slices within its budget, and stayed at 78 MB after the last. This soak had no faults.
