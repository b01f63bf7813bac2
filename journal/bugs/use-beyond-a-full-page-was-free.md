# Use was free beyond a full page, and still is after two days (partly open)

**Found by** a reading of what the journal admitted (model-run).

**Cause.** An account's requests of one minute share a record of at most 15 MiB. Once a write would pass that, the front logged an error and dropped all its readings. That took about 300,000 requests, or far fewer with a large `n`.

**Fix.** A page is marked full, for good, at 6 MiB. A request that it lacks goes on to the next minute's page. The mark is set in the same conditional write as the last request, so all attempts still meet on one page.
Refusing with 429 was the other choice. Fronts learn a page's size only every 10 s, so some use would still have been free.

**Cost.** A write for an account that has filled pages reads each of them first. Nothing changes on a token's path.

**Tests.** `tests/front/accounts/test_full_pages.py`, whose three cases failed without the fix.

**Requests that were on a page could still grow.** If they added 9 MiB after it was full, their last readings were dropped. That took about 4,000 running requests with `n` = 128 from one account in one minute (derived).
A full page now passes on each choice that it lacks, and not only each request. So its charges gain only digits and shares, and all attempts at a choice still meet on one page. A retry reads on to the first page that is not full. The test is the last in that file.

## What is left

**A reading that comes after its page was deleted is free.** We tried counting it. A front that was killed just after its write, and came back three days later, then paid 20 tokens for 10.
Only the page knows whether a reading was counted. So this needs pages to be kept for good, at about 40 bytes a request, or for as long as any coordinator is away. We kept the two days: too little, and never twice. The test is in `tests/open/test_charges.py`.
Keeping pages for a month was weighed, by reading. A total lists every open page, so a busy account's would be about 500 kB, and is rewritten every 10 s.

**A request that gets 503 while its id is bound pays nothing.** That is right, since it was shown nothing. Its retry pays for the whole prompt, because [an earlier attempt's work does not count as cached](a-retry-found-its-own-work-cached.md). That is from reading.
