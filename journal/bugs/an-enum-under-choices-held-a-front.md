# An enum under many choices held a front

**Found by** a model-run tester. A tool of 1.5 kB held the front's loop for 2.5 s. One with 150,000 constants under 1,000 empty choices kept a thread for so long that the front was replaced.

**Cause.** A schema's budget counted an enum once, but each choice read it again. And a body of up to 2 kB was prepared on the loop, though its size does not bound a schema's work.

| Option | Verdict |
| --- | --- |
| Count the enum for each choice, everywhere | The prompt's hints end where their budget does. Some replies with a response format would change, and no revision marks those |
| Keep what is left of an enum for all choices that share it, and intersect from the shortest | Chosen. No hint changes |
| Count it for each choice where tools' types are worked out | Chosen too, since all such requests have revision 10 |

A request with tools or a schema is now always prepared on a thread.

Seconds of CPU, in one run on a busy machine:

| Schema | Hints, before and after | Types, before and after |
| --- | --- | --- |
| 301 constants under 41 × 41 choices | 0, 0 | 2.2, 0.1 |
| 3,000 under 1,000 empty choices | 2.3, 0.02 | 0.01, 0.01 |
| 3,000 under 1,000 choices with bounds | 2.1, 0.02 | 4.5, 0.02 |
| 100,000 under the same | Not run, 0.02 | Not run, 0.33 |

**Test.** `test_an_enum_is_not_read_again_for_each_of_its_choices`, in `tests/model/test_stated_limits.py`.
