# After an upgrade, a block with a `role` lost its request's id

**Found by** a model-run tester, before the release. A body that 0.4.0 had answered got 400 on its retry, if a `tool_result` also had a `role`. That was 11 of about 440 fuzzed bodies.

**Cause.** The reading of earlier ids drops the keys that 0.4.0 passed over. It took anything with a `role` and a `content` for a turn, at any depth, and left its keys.

**Fix.** Only the entries of `messages` are turns.

**Test.** `test_a_block_with_a_role_is_no_turn_for_an_earlier_id`.
