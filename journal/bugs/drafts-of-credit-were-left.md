# Drafts of unstored credit were left for good

**Found by** a review of the coordinator's folder (model-run).

**How it showed.** A dispatcher that was killed while it wrote its unstored credit left `unstored-credit-*.partial`.

**Cause.** The next write removes a draft only under the same name, and this name has the content's checksum.

**Fix.** The next start removes drafts with the files that it has read. They hold no credit that [the log](work-that-fed-a-token-went-unpaid.md) or a device's receipts lack.

**Test.** `test_a_draft_that_a_crash_left_is_removed` in `tests/dispatch/test_unstored.py`.

**Cost.** None.
