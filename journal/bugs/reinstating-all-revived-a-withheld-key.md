# `reinstate --all` revived a withheld key

Found by an independent test of the operator's tools (model-run).

**How it showed.** A revoked key was rightly left suspended after one restore. After a second, `--all` made it work.

**Cause.** All suspensions were alike.

**Fix.** A suspension names the identity that the store got with it, and `--all` takes only the latest. The command and the
members give one forced start the same name.

**Tests.** `test_reinstating_all_leaves_a_key_that_was_withheld_after_an_earlier_restore`.

**Cost.** After two restores in a row, keys from the first must be named. Accounts have one more field, which earlier
releases ignore.
