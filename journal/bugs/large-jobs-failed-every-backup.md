# Large jobs failed every backup over a slow link

Found by an independent test of the operator's tools (model-run).

**How it showed.** With 260 waiting jobs of 250 kB and a link of 100 Mbit/s, a backup said that the store was away.

**Cause.** A backup reads the jobs' heads again at its end, and did so in fixed pages of 200.

**Fix.** Those pages shrink if one takes too long, as the copy's own do.

**Test.** `test_large_heads_are_backed_up_over_a_slow_link`.

**Cost.** A store that really is away fails that step twice as late.
