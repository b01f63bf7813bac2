# A response echoed other tools than it was sent

**Found by** an independent test of jobs (model-run), as two leads. A function with a `namespace` key of its own was echoed within a namespace. A job's stream reads its tools from that echo, and so named the call otherwise than the stored response. A schema with a long decimal was echoed with Shoal's `x-exact-` keys.

**Cause.** The echo showed Shoal's own form of each tool.

**Fix.** From revision 8, both are echoed as they were sent. Earlier ids keep the list that they first got. Dropping the stray key would have changed the hash of stored ids.

**Test.** `tests/front/jobs/test_echoed_tools.py`.
