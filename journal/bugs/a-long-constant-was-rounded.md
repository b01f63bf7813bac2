# A long decimal in an `enum` was rounded

**Found by** an independent test of tools and schemas (model-run), as a lead. Under `"enum": [0.123456789012345678]`, the model was told to write 0.12345678901234568. That passed with status 200, and the listed value was refused.

**Cause.** A body's decimals are read as floats. Only bounds kept their digits.

**Fix.** An `enum` or `const` with a decimal of over 17 significant digits keeps them as bounds do, in a key beside it. The grammar, the last check and the limits in the prompt all use them.

**Test.** `tests/model/test_long_constants.py`.

**Within a list or an object.** The key is added to the body's text, where such a `const` looks like a property of that name. So a body that may have one is also decoded with all its digits, and walked as a schema. Only those requests belong to revision 8. Letting the walk replace the patterns would have respelled the keys that stored ids have hashed.
