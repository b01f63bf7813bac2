# A suspended front of 0.2.1 gave a second answer

## How it showed

The last model-run check of 0.3.0 stopped a coordinator of 0.2.1 together with its monotonic clock, as saving a VM does. The others then ended the upgrade, and began to sign ids.
On waking, the old front got retries of three such ids, each with a schema. It answered two with another text (seed 12239). A coordinator that was only cut off never did.

## The cause

A signed id has no record in the store, so 0.2.1 binds it afresh. We had shut 0.2.1 out by making the store's mark unreadable to it. But it reads the mark only when
its own clock says that a second has passed. So our fence was a lease, and rested on the clock of the node that it should stop.

## The options

0.2.1 is released, so only the store can stop it.

| Option | Why not, or why |
| --- | --- |
| Tell operators never to wake such a VM | It is no fix |
| Store signed ids after all | 20 GB a month, for good |
| A validator on the collection, or a new password | Shoal has only `readWrite`, and a session outlives its password |
| Move the records to another collection | Every running process and every backup would have to follow |
| **Make its tally unreadable** | Chosen. 0.2.1 confirms each write by raising a count in the store, whatever its clock says |

Before a front signs its first id, it adds a word to the count of the old front of every coordinator that the mark names, or creates that count. 0.2.1 then fails to parse it, and sends an error.
New processes count under other keys. Otherwise a busy new front would keep winning the race for that record, and would open it again with its next count.

`tests/store/test_upgraded.py` plays the old front's counting.
The tester, who had not written the fix, repeated its run with 0.2.1 itself on that seed and two new ones. All three hit the trusted second, and 2,100 quick retries got no second answer.

## What is left

By reading, 0.2.1 can still skip the write if it is refusing or slow, and one id has had 17 attempts within that second. No run showed this, but `tests/open/test_store.py` plays it.
That attempt only reads, and a store cannot tell its reads from a new front's. So only the old code could mend it.

**An independent reading (model-run)** agrees that no change to the tally can stop an attempt that only reads. It does not agree that no fix is possible: storing signed ids, or moving the records, was rejected above for its cost.
