# Copies of a secret don't vote

**The problem.** `shoal up`, `init` and `rotate` each had a rule for copies that differ, and [two of the rules were votes](bugs/up-spread-an-old-secret.md).
A review with the real commands (model-run) beat them in three ways:

- Another cluster's secret had been rotated more often, so `shoal up` wrote it over both true copies.
- Of two copies, the first had a changed digit. It won the tie.
- An old `secret` brought a replaced admin key back, since `rotate admin-key` left no history.

**The rule** is in `cluster/site/copies.py`. One copy must descend from all the others, and from all that the folder's coordinators have noted. Otherwise the command names the files, and writes nothing.

| option | verdict |
| --- | --- |
| A better vote | It had been mended twice. Two wrong copies still beat one right one, and a tie has no answer |
| One file for all coordinators of `shoal up` | It needs a migration, and leaves no spare of a file that can't be made again. A site has copies anyway, so the rule is needed too |
| Keep the admin keys' history in the store | A restore would take it back in time, and a check of the key would need the store |
| **Descent, or a refusal** | Chosen. The others were judged by reasoning, and not built |

**What each part gains.**

| part | without it |
| --- | --- |
| The rule | A foreign or damaged copy replaces true ones |
| `retired_admins`, a digest of each replaced key | Two copies that differ in the admin key have no order, so an interrupted `rotate admin-key` could not be run again |
| Those digests in `known-secrets`, from a start, a rotation or a look each second | A lone coordinator has no copy to compare with, and a running one follows its file backwards |
| `admin.key` is overwritten only if the secret has had that key | A rotation by 0.2.1, which noted nothing, is undone by an old `secret`. `rotate` does not ask, since its key is new |
| A checksum | A running coordinator notes a damaged new key, and then refuses the true file |

**Wrong guesses.** Descent first meant only that one history contains the other. But a changed digit in a retired secret adds to a history, so the damaged file would descend from the true one.
Every rotation replaces the admin key, so two files with one key must now be equal. The checksum first covered every field, and refused a check that moves a retirement's date to end the days of grace. It now covers the secrets and their history, which are what can't be made again.

**The cost.** `shoal up` used to mend one damaged copy among three. The operator now removes it. Two copies that 0.2.1 left with different rotated admin keys are refused too, since nothing shows their order.
0.2.1 can't read a file that 0.3.0 has rotated. A whole folder that is put back, with its `known-secrets`, can't know of a later key.

**Tests.** `tests/cluster/test_secret_copies.py`. Three tests in `tests/cli/test_up_folder.py` asked for the vote, and gave way to two that ask for a refusal which changes no file.
