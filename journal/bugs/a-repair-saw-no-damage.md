# A repair saw no damage in a store that did not work

**Found** by flipping single bits in 0.3.1's recorded store, mostly in headers and the schema, and then repairing, upgrading and writing. In 10 of 700 flips the repair said "The store has no damage", and the next step failed, often with the advice to repair.
It had only read the file. The flips made it read-only, changed a trigger or a table's name, or spoiled the list of free pages.

The repair now opens its scratch copy as an upgrade would, compares the schema with a new store's, and writes to it. Afterwards none of 1,200 flips did that.
Always putting the new file in place would be simpler, but then a sound store would leave a second copy behind, and nobody would learn whether it was damaged.

A wrong guess: that `PRAGMA integrity_check` covers the free pages. With the fence's view in the schema it passed a wrong count of them. So the copy loses its view first.

## More from the same tests

- In a store from before 0.4, a damaged account came back from the backup, and the manual said that reinstating it revives no revoked key. But those releases log no revocation. Such a backup now gives only the limits.
- When a shard of the totals was lost together with its runs, a cluster's credit fell from 3,444 to 0. No copy was left, but the report spoke only of credit from over a day ago. It now says that any may be missing.
- A store from before 0.2.1 has no checksums. When a key's two copies differed, the repair believed the index, so a flip there made the true id unused. Both keys now count as lost.
