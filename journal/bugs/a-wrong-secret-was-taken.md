# A wrong secret was taken, and spread

Found by an independent test of the operator's tools (model-run).

**How it showed.** A rotated secret that was saved with indentation counted as another secret: every key got 401, on a
coordinator that was ready. `shoal rotate` copied a foreign secret over the real one, and skipped a coordinator's copy if
`secret_file` named its path on the host.

**Cause.** JSON was told by its first characters, and nothing tied a store to its secret. A rotation took the first copy on
trust, and followed `secret_file`.

**Fix.** Any JSON with the founding secret is read as such. The store's mark holds a value derived from the founding secret,
and another is refused. `init` and `rotate` refuse copies that differ in it, and `rotate` writes the copies in the site's
folder.

**Tests.** `tests/deploy/test_site.py`, and `test_another_secret_is_refused_also_after_a_restore`.

**Cost.** A store of an earlier release takes the secret of its first start. With a lost secret, the credit is reached only
by `force-start`.
