# A backtick swallowed a reply's first line

**Found by** an independent test of clients (model-run). With tools and a response format, a reply that began with a backtick lost its first line. A call was dropped, and broken JSON came with status 200. It came with the words that may precede a call, and was never released.

**Cause.** The grammar took the line for such words. The reader took it for an opening fence, because it asked the splitter for its state before that had seen any text.

**Fix.** Where words may come first, only the splitter looks for an opening fence. This raises the revision of replies with tools or a schema to 8.

**Test.** `test_words_that_begin_with_a_backtick_open_no_fence`.
