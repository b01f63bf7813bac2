# `shoal init` after half a rotation left two secrets or authorities

**Found by** a reading of the code (model-run), and shown with the real commands.

**How it showed.** `shoal rotate secret`, or `--new-authority`, failed after the first of three coordinators. `shoal init` then exited 0, and gave a fourth the new secret or authority, which no running host had.
`shoal rotate admin-key` handed the new secret to all, and said that no restart was needed.

**Cause.** Copies were compared only in their founding secret, and only a routine renewal compared the authorities.

**Fix.** `init` refuses a site whose copies differ, and names the rotation to run to its end. `rotate admin-key` does so if they differ in more than the admin key. A coordinator's `ca.pem` is written after its certificate, so it shows that the folder is done.

**Tests.** `test_no_host_is_added_until_an_interrupted_rotation_has_been_run_to_its_end` in `tests/deploy/test_site.py`.

**Cost.** None.
