# A constant gained a key

**Who found it.** An independent test of the fixes to schemas (model-run).

**How it showed.** A strict `"const": {"enum": ["ETH 0.123456789012345678"]}` gave an object with a second key, `x-exact-enum`, and status 200.

**Cause.** [The fix for long constants](a-long-constant-was-rounded.md) notes their digits in the body's text, wherever the keyword stands. It can't see whether that place is a schema or a value.

**Fix.** The schema's reader, which can, takes the notes out of the values of `const` and `enum`.

**Test.** `test_a_constant_that_looks_like_a_schema_gains_no_key`.
