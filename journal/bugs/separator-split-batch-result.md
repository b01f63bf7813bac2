# A line separator split a batch's result

Found by an independent test of jobs (model-run).

**How it showed.** OpenAI's `iter_lines` cut a result with U+0085, U+2028 or U+2029 in two.

**Cause.** JSON lets them stand unescaped.

**Fix.** Results escape them.

**Test.** `test_openais_client_reads_each_result_as_one_line` in `tests/front/jobs/test_batches.py`.

**Cost.** None.
