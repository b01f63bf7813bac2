# `shoal init` gave a new host a removed member's name

Found by an independent test of the operator's tools (model-run).

**How it showed.** After `site/c1` was removed, the next host became `c1`, with the old machine's address in `store_members`. Its `mongod` never joined, and nothing said so.

**Cause.** A name was free if it had no folder. An `init` that failed could also leave a member without a folder, since it rewrote the others' settings before it had checked the new ones.

**Fix.** A member's name goes only to a host at that member's address, so an interrupted `init` can be run again. All settings are checked before any is written.

**Tests.** The removed member and the interrupted `init` in `tests/deploy/test_site.py`.

**Cost.** None.
