# An import differed between processors

**Found by** an independent test of imports (model-run). With Qwen3's RoPE settings, AVX-512 gave another version.

**Cause.** The last bit of NumPy's powers, cosines and sines depends on the processor.

**Fix.** Powers and logarithms come from `decimal`, and cosines and sines from sums and products alone. All eight tables that were compared equal those that 0.3.0 makes without AVX-512.

**Test.** `tests/model/test_import_bits.py`.

**Cost.** No stored version changes. A new import, or a new toy with a long context, may differ from one that 0.3.0 made with AVX-512, as four of the eight tables do. Granite's and the default toy's are the same. If such an import was unfinished, it begins again.
