# API keys for 40,000 volunteers

**The problem.** An operator can't hand out a key to each, and identities are free. None of this was measured; it follows from the rules.

| option | why not |
| --- | --- |
| One key with fixed limits, past a threshold of credit | A GPU earns the threshold many times over, under as many identities |
| A key spends its credit | Every request would need a durable, shared balance, and the ledger's totals only rise |
| One key for each owner or address | An owner is only a label, and an address is a whole carrier |
| **Limits in step with credit, and no ceiling** | Chosen. Splitting only loses the remainders |

The account keeps the credit that it had when it got its key, and limits come from the terms of the moment. So a change of terms needs no rewrite,
and a request never reads the ledger. Many identities at first still gained turns in an engine's line, so all volunteers now share one account's turns.

The request is signed for one front's URL and sent only there, so a hostile cluster that names another's URL never sees it. Its nonce is the hash
of the account's record, which makes a signature good once with no state of its own.

**Bans** are one record that each steward reads with the map, and saves. A dispatcher that polled the store itself would start with none while the store
is away. A ban of a device stops only its id, so ranges can be banned too.
