# A renewal after half a new authority locked users out

Found by an independent test of the operator's tools (model-run).

**How it showed.** `--new-authority` was killed between its two files. The next routine renewal exited 0, with certificates
that no `ca.pem` trusted.

**Cause.** Nothing compared the key with the authority, or the authority with the coordinators' copies.

**Fix.** No certificate is made with a key that is not the authority's. A routine renewal is refused while a coordinator's
folder has another `ca.pem`.

**Tests.** `test_no_routine_renewal_follows_half_a_new_authority`.

**Cost.** None. That a running coordinator took such a certificate was [mended later](foreign-certificate.md).
