# A long number failed the sampler as it picked a tool's choice

Found by a model-run tester of the fixes of revision 10, before any release had them.

**How it showed.** A call with over 4,300 digits for a union's constant key got 503, where 0.4.0 gave 200.

**Cause.** The value was read as a Python `int`, whose digits are limited.

**Fix.** It is read as a `Decimal`. A look for the same mistake found another: a value whose type is still open passes the grammar as any text, so its exponent had no limit. The hash `12e45678` became a number, and one with 30 digits in its exponent is no `Decimal`. A text with an exponent of over three digits, which no grammar takes for a number, now stays a string.

**Cost.** None measured.

**Tests.** `test_no_number_is_too_long_to_choose_by` and `test_a_hash_is_no_number_with_a_huge_exponent`.
