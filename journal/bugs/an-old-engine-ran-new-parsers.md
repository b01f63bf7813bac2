# An old engine ran the new release's parsers

**Found by** an independent test of the operator's tools (model-run), which followed the manual's upgrade to the letter. Earlier tests had used a second installation.

**How it showed.** The new release was installed over a running 0.2.0, which then drained. Under a schema, 1 to 5 of 24 replies matched neither release's reference. 5 and 7 of 24 streams got other text on a retry.

**Cause.** An engine starts its parsers at its first schema, from whatever is installed by then. So the old sampler got the new release's masks.

**Fix.** The manual's loop stops the coordinator before it installs. And whoever starts a parser tells it its revision, without which it ends. That also holds for 0.2.0, which tells none.
That guarded one way only: with 0.2.0 installed over the running fix, 3 of 64 replies were wrong, as an independent test (model-run) found. So the message now has a form that 0.2.0's parser can't read.
Any other process that is started anew is a whole role, which says its own revision to its peers.

**Cost.** A coordinator is down while its release is installed. A version's first parser takes 0.2 s more of a crowded core to start.
With the old loop, a draining 0.2.0 takes a parser that ends for the schema's fault, so such a request can get a false 400 there: 8 of 24 did in a rerun, and none got a wrong reply or other text.
The build `fd5caab` tells no revision either, though its parsers are the same as today's. Upgraded by its own manual's loop, it gave 503 to 5 and 7 of 24 such requests while it drained, and their retries succeeded.
A second independent test (model-run) found that. It can't be told from 0.2.0, so the fix stays.

**Test.** `test_parsers_from_a_release_that_was_installed_meanwhile_give_no_mask`, and the one before it.
