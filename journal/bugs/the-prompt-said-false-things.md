# The prompt said false things, and left true ones out

**Found by** independent tests of schemas, of outside programs and of clients (model-run).

- **False limits.** For `str | Literal["unknown"]`, the prompt said that the field must be "unknown", and Granite gave that for Paris. Sentences joined all parts that had limits, and lost the free ones.
  They are now made from the schema's cases, name fields by path, and are left out if any choice is free. The same mistake was in the answer's form for a union, in "a 24-hour time" for any two pairs of digits,
  in "the standard abbreviation" for any three capitals, and in times that had to end with Z.
- **A format's `description` was dropped.** It is now shown. An id of before revision 6 hashes without it, and so keeps its answer.
- **A list that named a special token was garbled.** Python's `repr` and `ensure_ascii` escaped the surrogate that shields such a name. Both now keep it. Requests that this may touch need revision 6, even without tools.
- **`max_tokens` was ignored beside another `max_completion_tokens`.** That now gets 400.

**Cost.** Nothing is said of fields within a union of objects, or of a limit whose field has no type.

**Tests.** `tests/model/test_stated_limits.py`. The tester's script for false limits compares whole prompts, and Granite's has changed in other ways too, so its passing proves little.
