# `logprobs` lost the commas of JSON

**Found by** an independent test of tools and schemas (model-run), on Granite. With a response format, the content was `{"n": [1, 2, 3]}`, but the listed tokens spelled `{"n": [123]}`. Release 0.3.0 listed them all.

**Cause.** A comma and the white space after it are held back until it is known whether a closing bracket follows. A token's place was measured by the text that it released, so these tokens had no characters, and were left out.

**Fix.** A token's place includes what is held back. That also mends `text_offset` in a plain completion.

**The same kind.** The content was taken to be one stretch of the reply. With words on both sides of a call, the call's tokens were listed too. The splitter now keeps each stretch. An answer of an earlier revision lists what it did.

**What stays.** The list has the model's own tokens. So it has a comma that was dropped before a closing bracket, and a raw line break that the content has escaped.

**Test.** `tests/model/test_logprobs.py`.
