# Wide experts failed an import while it converted

**Found by** an independent test of imports (model-run). With 36 chosen experts of width 4,096, it ended with "the work is too large for one call".

**Cause.** The arithmetic's sums have room for 131,072 terms a row. Neither the importer nor the manual knew that.

**Fix.** The import refuses such a config at once and by name, and the manual has the limit. To raise it would change the arithmetic.

**Test.** `tests/model/test_import_bits.py`.
