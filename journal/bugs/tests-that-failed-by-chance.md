# Tests that failed by chance

**Found by** CI, which failed in one of three runs of the unchanged 0.2.0, and then by an independent review of the tests (model-run).
The review forced seven of the causes, and read the rest from the code. No mend retries or skips a test.

| Cause | Mend |
|---|---|
| A recorded cluster's fixed ports lay in the range that is searched for free ones | The range begins above them. A test in `tests/upgrade/test_resume.py` keeps them apart |
| Two suites on one machine resumed the same recorded cluster | They take turns. The lock is a UDP port, which has the same scope as the ports and ends with its process |
| `psutil.process_iter` gave an old object for a pid that was used again | The harness makes new objects, and the teardown kills the group at once |
| The front was taken to be the child with the highest pid | It runs a module of its own name |
| Between two runs of `shoal up`, nobody held the reservation of its ports | The test shares it. A reservation can be shared on request, and never by a search (`tests/config/test_ports.py`) |
| A wait of a second or more is shown in seconds, which the pattern for slow devices missed | It takes both units |
| Hypothesis timed each example, and drew new ones in each run | One profile without a deadline, and with fixed examples |
| A shortened patience also hit what came after the fault: a new parser process, or a publisher's first steps | It is short only while the fault lasts |
| A process, a file or a folder went or came between a look and a use | The harness waits for a role that is starting again, and passes over a process that has ended. A library is removed by renaming it |
| A state that arrives by itself was sampled once: holders, bans, a status line | The tests wait for it |
| A killed process was still there just after `shoal up` ended | What is left is frozen, so only what was killed already can end |
| A bound on `Retry-After` allowed 11 s for the test itself | It allows the time that has passed |
| A day ended during a test | Those tests run at noon |
| A stand-in for `Credit.refuse` lacked a new argument. Each wrong proof raised, the run stalled, and only 0 to 11 wrong answers were left to notice | It takes the argument, and four runs had 127 to 174. The test fails on any `TypeError` in the log |
| A scripted device dialled a dispatcher that had not begun to listen. Starting that role 5 s late showed it | It waits until the status calls every role fit |
| On starved cores, 500 dials through the relay took more than its 5 s, and got 503 | The phones dial again, as workers do. Any other status, a 503 in the first 2.5 s, and any refusal still fail. A thirtieth of a core fails it even so: greetings then take over 15 s |
| A front was given port 10080, which browsers refuse. `shoal up --port 0` could take it too | The range begins at 10096 (`tests/config/test_ports.py`) |
| A publish ended when its origin was killed at one moment | A bug of the product: [its page](publish-ended-with-origin.md) |
| A publish said that it was replaced | A bug of the product: [its page](publish-said-replaced.md) |

`test_a_busy_dispatcher` had two causes. One was [a bug of the product](busy-dispatcher-unnamed.md). In the other, the emulated devices lacked cores, so the dispatcher
was only 41% busy, and the status was right not to name it. The test now runs with no other beside it, and its limits are the same.

To look for races at the start, the tests with real processes ran once with each role started 0, 1 or 4 s late, at random. Of 174, only that one failed.

**Left as they are.**

- Four tests need the network: two import a model, and two install the package with the newest dependencies, as users do.
- `test_hostile_schemas.py` gives a chat 10 s. That limit is how it sees a stall, and it passed on a third of a core.
- `test_bench.py` gives five parts 40 s to start, since they have to be told a common starting time beforehand.
- A member of the store releases a spare port just before `mongod` binds it. Nobody has seen that fail.
- `tests/checks/test_local.py` fails if the timing leaves one of its checks idle.

**Cost.** 1,072 fewer ports are searched. A second suite may wait for one upgrade test of the first. Hypothesis no longer tries new
examples in each run.

**Progress while tokens are held.** `test_a_front_hears_of_progress_while_tokens_are_held_or_taken_back` wants a report for each token. On a busy machine one report covered two.
That is right when two passes settle together, which 1 of 400 seeds also gave. The test's own seed did not fix its turns, since they went on while a real parser worked.
Its picks now wait for their masks. Its seed and its assertion are unchanged.

**An old disk that held nothing.** `test_a_disk_from_before_the_store_was_founded_anew_waits_untouched` failed once on a crowded
machine: its old disk reported no data, so there was no other store to refuse. That member had been killed right after its first
copy, which probably was not on its disk yet. The test now stops it in order. Its assertions are unchanged.

**A failure that held itself.** `test_a_request_leaves_nothing_for_the_garbage_collector` failed when a scan of jobs fell into its
outage of the store. A helper raised the failure that it had been given, and so its frame and that failure held each other.
The callers now raise it, and `tests/store/test_sound.py` needs no luck to show that.
