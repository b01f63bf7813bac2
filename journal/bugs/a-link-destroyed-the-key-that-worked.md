# A link destroyed the key that worked

**Found by** model-run testers of 0.4.0, twice. A `shoal worker LINK` that was refused had already replaced the running worker's key. An old link, opened in any tab, shut a lending tab out at its next reload.

**Cause.** A worker's folder and a browser each kept one key, and the newest link replaced it unchecked.

**Fix.** Both keep every link's key, and try the newest first. One that a dispatcher turns away for its key gives way to the next at once. Only proofs of a key are sent, so another cluster's does no harm.

At first the chat page still tried only the newest, as a model-run tester showed.

**Options that lost.** Writing the key after the folder's lock mends only the refused command. Keeping it only once it was welcomed fails a service that is installed while its cluster is away, and an open fleet welcomes any key.

**Cost.** While the newest key is a bad one, each start is turned away once. The key in a worker's command line [was a bug of its own](a-links-key-stayed-in-the-command-line.md).

**Tests.** `test_no_other_link_takes_a_working_key_away` and `test_no_old_link_shuts_a_tab_out`.
