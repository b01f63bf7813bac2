# Inline code lost its spaces

**Found by** an independent test of the pages (model-run). The chat page showed two spaces between backticks as one, which is other code.

**Cause.** Its style let the browser collapse white space.

**Fix.** Inline code keeps its white space, as plain text and fenced code do.

**Test.** `test_inline_code_keeps_its_spaces`.
