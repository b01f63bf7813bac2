# A bare opener passed as an empty answer

**Found by** an independent test of clients (model-run). A thinking model with tools wrote `<tool_call>` and ended. Under a strict `enum` at the root, the reply had status 200, no content and no call.

**Cause.** The last check passed over the content once calls had begun, and found no call to check.

**Fix.** Under a response format, a reply that ends with neither gets 422.

**Test.** `test_a_bare_opener_after_a_thought_is_no_answer`.
