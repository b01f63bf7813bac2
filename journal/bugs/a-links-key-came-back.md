# A link's key came back after it was removed

**Found by** a model-run tester of 0.4.0. After saving an empty key and reloading, the chat page had the cluster's key again. That key also replaced a revoked member's. A key with a dot or a hyphen, or a link with a sentence's end, was ignored and stayed in the address.

**Cause.** The page weighed the last link's key at every visit, and not once.

**Fix.** Each opening of a link counts once, and saving any key by hand ends that. Saving an empty one also forgets the link's. A key ends at its last letter or digit.

**Test.** `test_a_links_key_is_taken_once_and_can_be_removed`.
