# DeepSeek's prompts with tools differed from the published ones

**Found by** an independent comparison with the published templates (model-run).

**How it showed.** From the second round of calls, V3-0324 and R1-0528 got results without the mark that opens them. V3.1 was shown
a list of tools in Shoal's own words, and not the block of its model card.

**Cause.** DeepSeek's first templates garble calls, so calls were put into the content for all of them. The later templates note
that a round has ended only when they write a call themselves.

**Fix.** A template is tried with two rounds of calls, and writes them itself if it gets both right. V3.1 gets the card's block.
In 40 drawn conversations of up to nine rounds, the prompts of V3-0324, R1-0528, V3.1 and Qwen3 equal the templates' own. R1's
differ on purpose: its template drops the marks that open a second round of calls.

**Tests.** The first two in `tests/model/test_histories.py`.

**Cost.** These replies change, so their requests have revision 2.
