# A publish opened gaps in a thin fleet of several cells

**Found by** drawn fleets, in a test of the market alone, while its rollouts were mended (model-run). It was not tried on running programs.

**How it showed.** The serving version lacked a slice for a moment, when a version with slices of another size was offered, or an old one retired.

**Cause.** A device whose size class changed lost its grant, and got its cache back in whichever cells came first. When a slice retired, the device's other slices all went to its home cell, also those that it held alone in another.

**Fix.** In both cases a device keeps its slots.

**Test.** `tests/market/test_cover.py`.

**Cost.** None.
