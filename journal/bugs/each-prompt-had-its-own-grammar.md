# Each prompt of a request had its own copy of the grammar

Found by an independent test of the front (model-run).

**How it showed.** Six requests with 128 prompts and a schema of 1 MB took a front to 3 GiB.

**Cause.** The schema was walked and packed anew for each prompt.

**Fix.** The later prompts share the first one's grammar. The same requests now take the front from 88 to 179 MiB.

**Test.** `test_the_prompts_of_one_request_share_their_grammar`.

**Cost.** None.
