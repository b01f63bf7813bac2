# Several fronts on one port

**Problem.** One process did a coordinator's handshakes, requests and streams. It opened 70 to 125 TLS connections a second, so
[a herd of 2,000 missed its deadlines](surges.md), on six cores and on fifteen alike.

**Choice.** A sibling is just another front. It has its own name, its own links to engines and its own records in the store, and hears the others' bulletins.
Retries, cancellation, bans and `/v1/status` already worked between the fronts of different coordinators, so they needed nothing. Three things did.

## The port

| Option | Why, or why not |
| --- | --- |
| `SO_REUSEPORT` | The least code. But the kernel deals connections out blindly, so a hung process keeps getting its share until it is killed, after 5 to 120 s. Not built |
| Processes that only end TLS, before one front | Every token would cross one more socket, and requests would still have one core. Not built |
| Threads for handshakes | [Tried before](surges.md), with no gain |
| **One socket, which the supervisor lends to each** | Whoever is free accepts. A hung process takes nothing, and a dead one loses no waiting connection |

The supervisor closes the socket when its last front ends. Otherwise clients would wait in a queue that nobody serves, where a refusal sends them to another coordinator at once.
A front that is not ready, as after a restart, accepts only while no sibling is.

## Quotas and totals

| Option | Why, or why not |
| --- | --- |
| Each gets a part of the limit | A limit of one chat has no parts |
| Counts in the bulletins | A burst would get the limit once at each process before the first bulletin |
| Ask the steward | A round trip for each request, and a silent steward would stop them all |
| SQLite, or shared memory under a lock | A process that is paused inside the lock stops its siblings |
| **Shared memory in which each writes only its own table** | No lock and no wait |

Only the last was built. Open chats are a sum. A front counts a chat before it reads the sum again, so two that race can both be refused, but not both let in.
A rate is no sum, since time pays it off only once. But the debt is *used + unused allowance − all allowance*, where the first is a sum and the second only ever rises, so the greatest copy is right.
Fronts that check a rate within the same few microseconds may each let one request pass. It is still charged.

A test gives the same 2,000 random steps to three fronts and to one, and requires the same refusals with the same `Retry-After`.
The supervisor clears a dead front's open chats. Its debts and its part of `/metrics` stay, so a counter never falls, and a crash no longer forgives.
A debt is kept under its limit, so a changed limit counts afresh.

## An answer's second copy

It goes to a front of another coordinator, since a sibling has the same disk.
