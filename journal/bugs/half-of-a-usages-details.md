# A response had half of its usage's details

**Found by** a reading of the new [charges](../charges.md), beside the source of two clients (model-run). No release had it.

**How it showed.** A reply that ends before the store has its answer leaves out `cached_tokens`. In a run of about 800 requests with faults, 55 replies did.
A response then still had `input_tokens_details`, with only `cache_write_tokens`. Codex's parser can do without that object, but requires `cached_tokens` in it. So by its source, it fails such a reply. We did not run it.

**Fix.** A response leaves out the whole object. OpenAI's Agents SDK takes that as no cached tokens too.

**Tests.** The last of `tests/front/ids/test_answers.py` failed without the fix.

**Cost.** None.
