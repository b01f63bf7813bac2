# A role that crashed came back with a certificate that the others had refused

**Found by** a review of [an earlier fix](foreign-certificate.md) (model-run), and shown on real coordinators.

**How it showed.** Another site's `coordinator.pem` was put in place, and chats went on. Once the front and the engine had been killed, no chat was answered.

**Cause.** The good certificate was only in the memory of each process. One that started again, and `mongod`, read the file.

**Fix.** The supervisor copies the authority and the certificates to `<dir>/certificates-in-use`, and roles and `mongod` read those. It replaces a copy only with a renewal that passes the same examination.

**Tests.** `test_what_starts_again_keeps_its_certificate_over_files_that_no_peer_trusts` in `tests/cluster/test_operations.py`, and the roles' copies in `tests/process/test_renewal.py`.

**Cost.** The keys are in `dir` too, until an orderly stop. A renewal takes up to 0.25 s longer, and waits while that disk is full. After a start on a full disk, roles read the files themselves, as before.

## The copy broke two pairs of files that had worked

An independent try of this fix (model-run) found that a coordinator no longer served if its public key's file began with a byte-order mark, or if its certificate's file still held an earlier key.
The copy joined the two files whole, and OpenSSL takes the first key that it can read. Now it takes the certificates from the one and the key from the other.
`test_the_roles_serve_whatever_pair_of_files_openssl_takes` shows it, and a real coordinator served with each pair.
A try of that (model-run) found that a chain of two files, each with its own mark, then lost its intermediate. Every mark is now dropped.
