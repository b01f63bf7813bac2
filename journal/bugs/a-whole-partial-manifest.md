# A manifest that had all arrived was never fetched

**Found by** an independent test of the core (model-run), first by chance, with a disk that hung during a publish.

**How it showed.** A coordinator was killed, or its disk hung, as it got a new manifest. It then gave 503 until the next publish, through restarts, and said that no coordinator could supply the file.

**Cause.** The manifest had all arrived, but was not yet hashed and renamed. A fetch goes on from the end of what has arrived, unless that is the file's size. A manifest's size is not known, so every peer was asked for the bytes after its last, and refused.

**Fix.** A manifest is always fetched from its beginning. Every other download knows its file's size: a coordinator's, a publisher's, a worker's and a tab's.

**Cost.** A broken fetch of a manifest, which has at most 16 MiB, begins anew.

**Test.** `test_a_manifest_is_fetched_whatever_a_crash_left_of_it`.
