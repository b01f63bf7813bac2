# The default deadline cut a steady reply

**Found by** an independent test of the API (model-run).

**How it showed.** At the README's pace, a reply ended with 504 after 845 tokens, though 1,024 or 32,768 are allowed.

**Cause.** The default was 1,800 s from the request's start.

**Fix.** Without a header, the 1,800 s count from the last token made or read, within the limit of a day. `shoal.client` and `shoal chat`
send no deadline unless they are given one, and retry for 1,800 s after the last attempt that got further.

**Test.** `tests/front/requests/test_default_deadline.py`, with a clock that jumps. The 35-minute run on real programs was not repeated.

**Cost.** A slow request can hold its chat for a day. Older fronts keep their 1,800 s.
