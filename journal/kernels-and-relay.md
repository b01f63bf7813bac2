# The dispatcher's C read, and the relay under faults

No tester had read `dispatch/native`, or tried the fronts' relay under faults. An independent review (model-run) did both for 0.2.1, and found no bug in either.

## The kernels

| Looked for | What holds |
| --- | --- |
| Lengths from a device | None reaches this C. `model/native` parses results first, and the lists that come from it are checked against the call's own items |
| Lengths from an engine | `Jobs.open` takes only whole rows, and `load` checks each expert's number before it uses it |
| Bounds | Each array's size is checked when it is bound, and each row, call, seat and pick on entry. A row's offset and slices are valid only for its own pool, and no pool's number is used twice |
| Scratch memory | A row has at most `top_k` shares, and a batch at most `max_pieces` items. Both buffers are sized so |
| Overflow | A call's counts are written in 16 bits, and it has at most 256 pieces. A batch's size is clamped before it becomes an integer, also from NaN |
| References | Every path of error releases its buffers and lists |

Two things rest on the Python side: a column of objects is checked only for its width, and the tables have 54 columns, with room for 64 and no check.

The kernels were then built with `-fsanitize=address,undefined,float-cast-overflow`. The 185 tests of `tests/dispatch` that were run on that build passed, with no report.
That left out those of whole clusters, `test_limping.py` and `test_lost_messages.py`. `python -m tests.dispatch.sanitizing 7001 7020` found nothing either. Leaks were not measured.

## The relay

`shoal up` ran three coordinators with the toy, on one machine. Four workers sat behind an HTTP proxy that passed only the fronts' ports, so all their calls and slices went through fronts.
Six clients streamed replies of 24 tokens, and retried under their ids at any front. Fronts, dispatchers and workers were in turn killed, stopped for 3 s, or stopped for 22 s, with 6 s between faults.
Each reply's text and digest were then compared with `shoal reference`.

| Faults | Relayed connections | Replies | Wrong | Slowest, with its retries | Attempts that failed |
| --- | --- | --- | --- | --- | --- |
| 17 | 57 | 1,037 | 0 | 6.8 s | 25, each a lost or refused connection during a front's fault |
| 10 | 45 | 909 | 0 | 7.3 s | 27, each a lost or refused connection |

A run between those two ran out of time before its replies were compared.

After each run all four workers served, no slice was uncovered, and no front had a half-closed socket. Credit was not checked, and neither was TLS or a tab.
