# Deletes that don't wait for the log's head

**The problem.** With [the log of endings](log-of-endings.md), three coordinators deleted about half as fast as 0.3.1. The chat page deletes one job for each reply, so 5,000 chats need 50 to 100 deletes a second.

**The profile.** Three members, their coordinators and the clients shared four cores, which were nearly full. With 16 clients, a delete of a response took 50 ms of CPU, and 28 ms in 0.3.1.
The driver's events gave MongoDB's commands for each delete. The log added about seven to the seven that a delete needs:

| Commands | For |
| --- | --- |
| 2.3 | Reading the head and swapping it. Four swaps in ten lost to another front, and the rest took only two entries each |
| 0.9 | The watermark after each swap |
| 1.6 | The stewards' reads of the head |
| 0.7 | Keeping a full head as a page, and the stewards' scans for that |

**Tries.** Each is one run, with 16 clients, and includes those above it unless it says otherwise. Runs of the same code differ by about a tenth.

| | Deletes a second |
| --- | --- |
| As it was | 67, 60 |
| Reads that cost no write, and no second read after a job's head is replaced | 67, 68 |
| Pages of 64 entries (not kept) | 61 |
| One append and one question to the stewards at a time in each front | 61 |
| No watermark for the log (not kept) | 67 |
| Straight to the stewards (chosen, with ordinary reads again) | 107 |
| 0.3.1 | 116, 121 |

**Wrong guesses.** I blamed linearizable reads, and then small batches. But a cheaper command is still a command, and five clients at a front make no large batch. With the watermark gone, appends came quicker and lost more swaps.

**The design.** A delete, a cancel and a move do the same in any order, so they need no position. They get the lowest stamp. The front hands them to its steward, which saves them and passes them to the others. Two folders confirm, as before.
That steward appends them to the store every 2 s, for folders that were down. If it is killed first, the next comparison of any folder that has them does so.

- A steward takes them only from one that serves the same store, and notes whether that is a trial's.
- If fewer stewards take them than should, the front appends, as it does for an order. That covers a steward that is down, or has just met a new store.
- So does the front of a steward that reaches no other, since [one copy is not enough](bugs/a-delete-was-confirmed-with-one-copy.md).

**Result.** One run each, at different times on a shared machine.

| Clients | Deleting | 0.3.1 | Through the head | Now |
| --- | --- | --- | --- | --- |
| 1 | Responses, median | 38, 32 ms | 58 ms | 33 ms |
| 16 | Responses | 116, 121 a second | 67 | 107 |
| 64 | Responses | 188, 205 a second | 147 | 173 |
| 16 | Files | 76, 77 a second | 46 | 74 |

What is left is a flush at each steward: they take 5.7 ms of CPU for a delete, and took 1.2 in 0.3.1. A damaged head no longer stops deletes either.

**Cost.** There are two ways into the log. If one of just two coordinators is paused, a delete waits for it twice, 4 s in all, until its link is dropped.

**[Mended later](comparing-the-log.md).** A comparison held two hashes for each entry. By [the figures for 200,000](log-of-endings.md#what-it-costs), a month at ten deletes a second would take it 10 GB and seven minutes. That is derived, and was not run.
