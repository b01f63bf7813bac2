# An ordinary slice store stopped a publish, or was called damaged

**Found by** independent tests of outside services and of publishing (model-run).

**How it showed.** A store that answers a range in parts was said to hold damaged slices, with the advice to delete them. With 1% of requests throttled, 928 slices could not be published.
One 503 ended `shoal reference --check`. A redirect to a signed address got 403. A file that was cut short held a rollback up without being named.

**Cause.** A response's clean end was taken for the slice's end. Only a transfer that had got further was repeated. aiohttp spelled the redirect's address anew. The check at a publish ignored sizes.

**Fix.** `SliceStore._insist` repeats every request: at once if it got further, and else after six growing pauses. A slice is judged only when all of its bytes are there, or when the store states another size.
No message says to delete a file. Redirects are followed to the letter. Workers ask for the rest, and follow redirects, in the same way.

**Tests.** The last four of `tests/model/test_slice_store.py`, and `tests/worker/test_transfer.py`.

**Cost.** A store that is really away is named 16 s later.
