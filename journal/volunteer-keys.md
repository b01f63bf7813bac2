# API keys for 40,000 volunteers

**The problem.** An operator can't hand out a key to each, and identities are free. Only the turns by owner were measured; the rest follows from the rules.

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

## Turns by owner

One account's chats keep their order. So with all volunteers as one account, a prompt of over 512 tokens waited for every other volunteer's document.
We ran four rules on the engine's test fleet, in virtual time. *Wait* is that of 150 tokens behind another owner's eight prompts of 1,000, in one queue.
*Taken* is what 30 to 59 owners were served for each token of one member, over four patterns of sizes, each sent at once and spread out.

| rule | wait, s | taken |
| --- | --- | --- |
| One line for all volunteers (0.2.1) | 7.05 | 0.89 to 1.11 |
| Each owner is an account | 0.31 | 2.08 to 4.92 |
| The same, with its tokens counted once for each owner in line | 0.31 | 0.74 to 1.46 |
| **One account's turns, divided on a second clock** | 0.31 | 0.91 to 1.11 |

The third is three lines, but prompts of sizes 1, 1/2, 1/3 and so on all fall due together, so identities buy a logarithm. In the fourth, a chat that passes others
pushes them back by its tokens. Our first form started the newcomer at the queue's clock. With ever smaller prompts the party's first chat then kept changing, and it took only 0.44. It now starts where the passed chat would have.
An owner stays charged for a chat that it cancels, or asking and leaving would push the others back for ever.

On a running cluster with two workers of 10 Mbit/s, 600 tokens behind two prompts of 2,000 took 1.2 s for another owner, and 6.6 s for the same one (one run).

An owner is still only a label. Many labels get more of the volunteers' share, at a share of credit each, and whoever copies a label stands in its line, as everyone did before.
The front's line, its tokenizers and the room for files still count all volunteers as one.
