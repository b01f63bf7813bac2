# After going back to 0.2.1, the same request got 409

Found by an independent test of the store (model-run).

**How it showed.** A retry whose history had a `name` or a thought was called a different request.

**Cause.** 0.2.1 drops those fields, and compares hashes before it looks at a binding's revision. An effort and the cluster's default length differ in the same way.

**Fix.** While the cluster may still go back, such a binding is stored inside a mask. The mask has 0.2.1's hash, and a revision under which no release computes. So 0.2.1 says 410, which is true, and this release reads the real binding.
Letting 0.2.1 replay the answer was rejected, since it would give that to a request with another name too.

**Test.** `tests/front/ids/test_going_back.py`.

**Cost.** Such a request is parsed twice in that time. 0.3.0 sees only the mask too, so it says 410. Ids that 0.3.0 itself has bound have no mask.

**Only the old code could mend those.** A mask needs 0.2.1's hash of the request. The record that 0.3.0 wrote has only its own hash, and the store keeps no body to compute the other from.
Any record without that hash gets 409 from 0.2.1. With no record, the id could get a second answer. A cluster that goes from 0.3.0 straight back runs none of this release's code.
