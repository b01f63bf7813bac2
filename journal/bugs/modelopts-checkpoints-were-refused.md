# Two kinds of modelopt's FP8 checkpoints were refused

**Found by** an independent test of imports (model-run). They were those with block scales, and all of Granite.

**Cause.** The importer knew neither `FP8_PB_WO` and its shape of scales, nor a Granite whose experts have a tensor each.

**Fix.** It reads both, and also Granite's names as `transformers` 5 holds them.

**Test.** `tests/model/test_import_bits.py`.
