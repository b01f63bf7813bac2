# A batch's line lost the digits of a bound

Found by an independent test of schemas (model-run).

**How it showed.** Under a `maximum` of 9999999999999999.99, a line was answered with 10000000000000000. Its digest differed from the reference's too.

**Cause.** The line was decoded to floats, and its body encoded again.

**Fix.** The body's bytes go on as they were written, as a background response's already did.

**Test.** `test_a_line_keeps_every_digit_of_a_bound`.

**Cost.** Each line is scanned once more, and encoded once less.
