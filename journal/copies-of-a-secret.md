# Copies of a secret don't vote

**The problem.** `shoal up`, `init` and `rotate` each had a rule for copies that differ, and [two of the rules were votes](bugs/up-spread-an-old-secret.md).
A review with the real commands (model-run) beat them in three ways:

- Another cluster's secret had been rotated more often, so `shoal up` wrote it over both true copies.
- Of two copies, the first had a changed digit. It won the tie.
- An old `secret` brought a replaced admin key back, since `rotate admin-key` left no history.

**The rule** is in `deploy/copies.py`. One copy must descend from all the others, and from all that the folder's coordinators have noted. Otherwise the command names the files, and writes nothing.

| option | verdict |
| --- | --- |
| A better vote | It had been mended twice. Two wrong copies still beat one right one, and a tie has no answer |
| One file for all coordinators of `shoal up` | It needs a migration, and leaves no spare of a file that can't be made again. A site has copies anyway, so the rule is needed too |
| Keep the admin keys' history in the store alone | A restore would take it back in time, and the commands would need the store |
| **Descent, or a refusal** | Chosen. The others were judged by reasoning, and not built |

**What each part gains.**

| part | without it |
| --- | --- |
| The rule | A foreign or damaged copy replaces true ones |
| `retired_admins`, a digest of each replaced key | Two copies that differ in the admin key have no order, so an interrupted `rotate admin-key` could not be run again |
| Those digests in `known-secrets`, from a start, a rotation or a look each second | A lone coordinator has no copy to compare with, and a running one follows its file backwards |
| `admin.key` is overwritten only if the secret has had that key | A rotation by 0.2.1, which noted nothing, is undone by an old `secret`. `rotate` asks only where coordinators run from the folder, since an old site may hold a stray key beside the latest secret |
| A note of each replaced key in the store | An old secret revives its key on a coordinator whose `<dir>` is empty, as after a lost disk |
| A checksum | A running coordinator notes a damaged new key, and then refuses the true file |

**Wrong guesses.** Descent first meant only that one history contains the other. But a changed digit in a retired secret adds to a history, so the damaged file would descend from the true one.
Every rotation replaces the admin key, so two files with one key must now be equal. The checksum first covered every field, and refused a check that moves a retirement's date to end the days of grace. It then covered only the secrets and their history.
A second review (model-run) changed a digit in the cluster's name, which would make every device set its receipts aside, so it now covers all but the dates.
That review also found that `rotate` took a lone foreign or damaged copy, and overwrote `admin.key`, by which `shoal up` had known to refuse it.

**The store notes replaced keys, and not the history.** A coordinator that lacked part of a stored history could never take a key again once the latest secret was lost, so that would need a command to force it.
A replaced key stays replaced, and any rotation makes one that is not. The store is asked at each use of the key, since a look each second would leave a gap after a start.
That costs an operator's request one read. A publish now needs the store to begin, and not only to end.

**Keys that 0.2.1 made have no order,** and no file names those that it replaced. So one from between two of its rotations came back in an empty folder. The store now notes the first such key
that a coordinator has, and any other counts as replaced. After a rotation by 0.3.0, all do. That kept a stale key whose coordinator was upgraded first, so [now neither of two counts](bugs/an-upgrade-kept-a-replaced-admin-key.md).

**The cost.** `shoal up` used to mend one damaged copy among three. The operator now removes it. Two copies that 0.2.1 left with different rotated admin keys are refused too, since nothing shows their order.
0.2.1 can't read a file that 0.3.0 has rotated. A whole folder that is put back, with its `known-secrets` and its store, can't know of a later key.

**Tests.** `tests/deploy/test_secret_copies.py`. Three tests in `tests/cli/test_up_folder.py` asked for the vote, and gave way to two that ask for a refusal which changes no file.
