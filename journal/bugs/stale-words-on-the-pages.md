# The pages showed stale or unhelpful words

**Found by** independent tests of the pages (model-run).

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| The key card said "this device has 0" after it had earned, and "banned" after the ban | A refusal stays until the next tap | It is given with its time, and credit in the past tense. Clearing it at each credit would leave no time to read it | `test_join_words.py` |
| A resting tab's total was below the ledger's for a minute | It asked as seldom as a serving tab, which counts by itself | It asks once as each rest begins | The same |
| A green "Serving" stayed for 22 s after a coordinator hung | Leases counted until their line closed | It says "Waiting" once all those lines have left a heartbeat unanswered for 5 s | The same |
| An account that was out of tokens saw only "Place 1 in line" | A refused attempt left no note | The stream adds "held back by its account's limits" | `tests/front/jobs/test_notes.py` |
| Copy code included `~~~` | It copied what is shown, and tildes are shown since they may be an underline | It copies what is between them | `test_copy_code_leaves_out_a_fence_of_tildes` |

**Cost:** one small request for each rest.
