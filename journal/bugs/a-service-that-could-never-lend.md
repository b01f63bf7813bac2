# `--install-service` reported success for a service that could never lend

**Found by** an independent test of the clients (model-run).

**How it showed.** In three ways: the authority was trusted through `SSL_CERT_FILE`; the volunteer had a `~/random.py`; or the identity was from 0.1 and had not moved.

**Cause.** The service got only the proxies' variables. `python -m` imports from the working folder, which for a service is the home. The check asked only for the directory.

**Fix.** The service also gets `SSL_CERT_FILE` and `SSL_CERT_DIR`, and runs `python -P`. The check asks for an old identity's deed, and says how to move it.

**Tests.** `tests/worker/test_service.py`. Its first test now expects `-P`.

**Cost.** None. A service that is already installed must be installed again to gain this.
