# An overloaded fleet read prompts and finished none

**Found by** a model-run tester, in 0.4.0.

**How it showed.** A fleet that finished one request a second finished none in a minute when four came, with deadlines of 15 s. Half got 504, and half 429.

**Cause.** A chat was taken if it could just start by its deadline. So the queue settled there, and each prompt was read in part and thrown away.

**Fix.** A chat is taken if it can end in time, and is judged again at its turn. [The decision](../admission-by-outcome.md) has the details.
The same mistake was in replies: chats were let in until the gap was 0.5 s, though all might miss their deadlines long before that.

**Tests.** Those in `tests/engine/test_overload.py`, from `test_four_times_the_prompts_that_it_can_read_leave_it_its_rate_of_finished_ones` on. In the tester's case, two requests a second now finished, and all others got 429.

**Cost.** A stream that has waited can end with 429. While many chats miss their deadlines, a request whose reply would have been far shorter than others' can be refused though it would have fitted. A low `max_tokens` avoids that.
