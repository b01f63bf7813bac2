# A coordinator crashed on conda-forge's Python

**Found by** a measurement of OpenSSL's speed (model-run), which followed [Sizing](../../docs/sizing.md)'s advice to use that Python.

**How it showed.** `shoal up` ended at once with `module 'os' has no attribute 'memfd_create'`, on conda-forge's 3.13.16.

**Cause.** conda-forge builds Python against an old C library, so `os` lacks Linux's newer calls even where the system has them. The code took "Linux" to mean that they are there.

**Others of the kind.** We compared the names in 13 standard modules, on that Python and on pyenv's 3.11, with those that the project uses. One more was missing, `os.pidfd_open`.
Its caller checked for it, and so did without: behind NAT, a starting `mongod` would wait 30 s for a silent member.

**Fix.** Both go through the system's C library, on every build of Python (`libc.py`).

**Rejected.**

| Option | Why not |
| --- | --- |
| A temporary file on every system, or wherever `os` lacks the call | Fronts write their shared counts through a mapping, for every request. On a disk that hangs, such a write can block the event loop, and on a full one it ends the process with SIGBUS. Only macOS still uses a file |
| POSIX shared memory | Docker gives `/dev/shm` 64 MB, and eight fronts map 144 MB |

Neither was tried.

**Tests.** `tests/test_libc.py` takes both names out of `os`. Its first two tests failed without the fix.

**Cost.** A coordinator needs glibc 2.27, of 2018, or musl.
