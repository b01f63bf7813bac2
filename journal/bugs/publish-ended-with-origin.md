# A publish ended with its origin

**Found by** CI, in which `tests/cluster/test_coordinators.py` killed the leader just as the publisher asked it for a key.

**How it showed.** A publish without `--admin-key`, to a cluster on the same machine, ended with a `ConnectionResetError`. It should
have gone on at another coordinator.

**Cause.** Before each upload the publisher asks the origin for its key on a Unix socket. Only a refused connection was expected
there. The same kind had two more cases. If the origin restarted between the question and the upload, the key was old or missing,
and the publisher took the 401 for final.

**Fix.** Any lost connection means that there is no key now. After a 401 the publisher asks again, and tries again if the key has changed.

**Test.** `test_a_publish_without_the_admin_key_outlasts_a_restart_of_the_origin` in `tests/origin/test_publishing.py`. All three
cases failed without the fix.
