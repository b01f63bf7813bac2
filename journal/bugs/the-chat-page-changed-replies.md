# The chat page changed what replies said

An independent test of the pages (model-run) asked Granite for an equation. The page showed `2*3*4 = 24` as "234 = 24". It also lost underscores, backslashes, table cells and link definitions, and clipped `86400.` to "400.".
The stored text was right: CommonMark takes all of those for markup.

`chat/literal.js` now honours only markup that can hardly be plain text: two asterisks around whole words, headings from the second level, code, links, and tables whose every cell fits.
A list shows its markers as they were written, inside the reply's box. That also keeps the minus of `- 5`, and years that a browser would have renumbered.
The cost is that italics, quotes, rules and escapes show their marks, and a table with an empty cell is shown as code.

Two more finds were mended with it:

- A message whose reply was stopped before its first token was left out of later prompts. It is now sent. One that was refused is still left out, since it would have each later one refused too, and the page says so.
- Every reply ended by flashing "Still Server-Timing", because that comment was read as a wait.

Five tests in `tests/browser/test_chat.py` failed before, from `test_markup_that_could_be_plain_text_is_shown_as_written` on.

An independent test of that fix (model-run) found that Granite's Python, written without a fence, lost its indentation. Our test compared words, and could not see that. It also lost marks in `f(**kw): x**.5`, a masked `**34` and a row of tildes.
Spaces are now kept, and so are those marks. So bold that begins with a digit shows its asterisks. `test_code_outside_a_fence_keeps_its_indentation` and three more plain texts failed before.

**Two more,** from an independent test of the clients (model-run): `1.     x` showed its number twice, and `|-5|` above a rule became
a table without its bars. Both are now among `PLAIN_TEXTS`. `**kwargs … x** 2` still turns bold, since nothing tells it from
`**Total** 2`.
