# Any fault excused a job's `version_gone`

- **Found by:** a review of the black-box check, and [admitted](../admitted.md).
- **How it showed.** A made-up record passed in which a job failed with `version_gone` while only a dispatcher had crashed.
- **Cause.** The judge asked when faults happened, and not what they hit.
- **Fix.** A fault that hit only dispatchers is no excuse, since the job's front goes on holding its version.
- **Test:** `tests/checks/test_job_excuses.py`.
- **Still lax:** every other fault excuses it. And the loss of one front excuses all that was open at its coordinator, since a client can't tell which sibling it had. A guess would fail right runs by chance.
