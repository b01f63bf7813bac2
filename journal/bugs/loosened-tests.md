# Tests that were loosened or dropped

**Found by** a review of the project's history (model-run). Each had changed in the same commit as the code that it guarded.

| Test | What was lost | Now |
| --- | --- | --- |
| `test_window`: a fleet that becomes slower | The queue was made to stand still | The old form failed, for [a real bug](window-stays-at-floor.md), and is back |
| `test_window`: a long prompt's pace | Its margin doubled when an idle fleet became the prompts' own | The old margin is back. The old bound is held beside a reply |
| `test_door`: a fleet that is far behind | Dropped | Back with its old counts, but after another prompt has waited |
| `test_door`: slow strides | That prompts keep their share | In `test_window`, since the window now sets the share |
| `test_twins` | Two seeds were added up to reach one count | Three seeds each reach it alone. Seed 1 deals only 17 times, and runs with that one count lifted |
| A pass that is never answered | Dropped with another feature's tests | Back unchanged, in `test_chats` |

The door's old form fails as it stood: an engine with no replies and no waiting prompts lets 8 passes of a first long prompt go into a backlog, and not 1.
That follows from the rule that prompts get the whole of a fleet without replies, which we kept.
