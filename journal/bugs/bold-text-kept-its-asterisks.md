# Ordinary bold text kept its asterisks

**Found by** a model-run tester of 0.4.0, in Chromium.

**Cause.** The chat page let `**` through to its Markdown library only in a few listed places. `**24 apples**` and `**Bob**'s` were not among them.

**Fix.** The library pairs every `**` and `***`, with three exceptions. One between two operands opens nothing, and closes nothing if a number follows. Nor does one open before a call's argument, or at the start of a glob.

**Cost.** `Card **34, PIN 12**.` is now bold, since nothing tells it from `**24 apples**`. It has left the test of plain texts, which has more arithmetic in its place. Bold that begins inside a word stays plain, like `a**b**c`.

**Test.** `test_ordinary_bold_text_is_bold`.

**What the fix broke.** A model-run tester found that `**The answer is 2**n**`, `(int**)malloc` and powers of Cyrillic letters lost their `**`. Now a pair never closes before a number, and between two operands only after one word, as in `**un**fair`. So `**Total cost**(net)` keeps its asterisks, which loses nothing.
