# An old import with wrong weights was kept

**Found by** a reading of what the journal admitted (model-run).

**Cause.** [The check of an earlier importer's work](an-import-kept-an-old-wrong-theta.md#the-fix-of-the-whole-kind) compared only settings. 0.1.0 could take the wrong head or the wrong files, and a wrong multiplier is folded into the weights.

**Fix.** The check also converts the checkpoint again, a layer at a time, and compares every tensor. An int8 may differ by one, and a float by 0.01% of its tensor's largest, since earlier releases' last bits depended on the processor. A wrong import is made again, as a new version.
An import of 0.1.0 is checked even if 0.4.0 has passed its settings. One of 0.2 or 0.3 that 0.4.0 has passed is not: it looks like 0.4.0's own, and no release since 0.2.0 is known to have misread weights.

| Option | Why not |
| --- | --- |
| Import every old one again | A right import of 0.2 would become another version, and its ids would get 410 |
| Compare hashes | A slice names its arithmetic, so those of 0.2 all differ |
| Raise the importer's generation | Every import of 0.4.0 would need the hub or its checkpoint again, and unfinished ones would begin anew |

Real installations of 0.2.0 and 0.3.0 imported a tiny DeepSeek and a tiny Granite. Every tensor but the slices' layout equalled this release's, bit for bit, on this machine. 0.1.0 was not tried.

**Cost.** The first start on such an import takes about as long as an import, and for a name downloads the weights again, a few shards at a time.

**Tests.** `tests/model/test_old_imports.py`: five cases failed without the fix.
