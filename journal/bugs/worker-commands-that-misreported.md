# The worker's commands said what was untrue

**Found by** a review of the project against its documents (model-run).

**How it showed.** `--install-service` said that the device lent after launchd had failed, or with a dead URL. A SOCKS proxy showed as "Server disconnected". The upgrade advice dropped `@branch`.

**Cause.** `launchctl load` exits with 0 when it fails. Nothing asked the URL, or looked at the proxy's kind or the installed revision. `--remove-service` ignored failures too.

**Fix.** launchd gets `bootstrap` and `bootout`. An install asks its coordinators, and fails if none answers, though the service stays. A removal that could
not stop the worker says so. The status line names a SOCKS proxy. The advice keeps the revision and the subdirectory.

**Tests.** `tests/worker/test_service.py` and `tests/worker/test_manners.py`. launchd is a stand-in there.

**Cost.** `--install-service` exits with 1 while the cluster is down.
