# Keys of turns and blocks were passed over, so a failed result looked like a success

Found by a model-run tester of 0.4.0.

**How it showed.** A `tool_result` with `status: "failed"` got the logits of a success, and Granite said that the payment had gone through. A system turn with `clear_at` stayed in every later turn, and its `output_config.effort` was dropped. A tool whose `allowed_callers` lacked `direct` was called.

**Cause.** The Messages API was read into structs, which drop the keys that they lack. Only a chat's messages were checked for unknown keys, and only after that step. The items of a response and the parts of any content had the same gap.

**Fix.** Those four keys are honoured. `check_part` refuses any other key of a turn, a block, an item or a part, unless it is empty or listed as a note. `false` is not empty, since `"success": false` says something.
A chat's or a response's result with the `status` `failed` or `error` had been taken for a note, and now counts as a failure too.

**Cost.** A client that sends an unlisted key in such a place now gets 400. An id of 0.4.0 is still [known by its body](../revision-10.md).

**Other ways, and wrong guesses.** The walk's first list called all of `prompt_cache_options` harmless, as the code did. Another model-run tester then showed that its `prewarm` got a whole reply and paid for it. That gets 400 now, and the walk goes into that object. So a list of harmless fields should name leaves.

**Tests.** `test_sdk_fields.py` walks the request types of both pinned SDKs at every depth, gives each field a value, and demands another meaning, a refusal that names it, or a place in its list of harmless fields.

A later model-run tester read that a result whose `status` is `cancelled` still looked like a success. It now gets `Error: ` too, in both spellings. `incomplete` does not, since such a result has a part of a real answer.
