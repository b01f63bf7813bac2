# A role that crashed came back with a certificate that the others had refused

**Found by** a review of [an earlier fix](foreign-certificate.md) (model-run), and shown on real coordinators.

**How it showed.** Another site's `coordinator.pem` was put in place, and chats went on. Once the front and the engine had been killed, no chat was answered.

**Cause.** The good certificate was only in the memory of each process. One that started again, and `mongod`, read the file.

**Fix.** The supervisor copies the authority and the certificates to `<dir>/certificates-in-use`, and roles and `mongod` read those. It replaces a copy only with a renewal that passes the same examination.

**Tests.** `test_what_starts_again_keeps_its_certificate_over_files_that_no_peer_trusts` in `tests/cluster/test_operations.py`, and the roles' copies in `tests/cluster/test_renewal.py`.

**Cost.** The keys are in `dir` too, until an orderly stop. A renewal takes up to 0.25 s longer, and waits while that disk is full. After a start on a full disk, roles read the files themselves, as before.
