# A coordinator whose `name` was edited broke every rotation of certificates

**Found by** an independent test of the operator's tools (model-run).

**How it showed.** `shoal rotate certificates --new-authority` replaced the authority, renewed some coordinators, and failed. So did each later try.

**Cause.** A coordinator's folder was taken from its `name`.

**Fix.** It is the folder in which its `shoal.toml` was found, for certificates, secrets and the advice of `shoal init`.

**Tests.** `test_a_coordinator_whose_name_is_not_its_folders_is_rotated_there` in `tests/deploy/test_site.py`.

**Cost.** None.
