# A stand-in failed jobs that it could not run

**Found by** a model-run tester, in 0.4.0.

**How it showed.** In an outage of 25 s, a fleet with another version failed 280 of 300 lines that named a hash. One with a smaller KV cache failed four of four jobs as too long. Plain requests got 400 there too.

**Cause.** A keeper was chosen by the model's name alone, and its refusals were final.

**Fix.** Away from its home, a job that lacks a version or a context which another card has gets a passing refusal. So does one whose content only another version than its home's has refused, which reading found. The stand-in with the longest context is chosen. A plain request that is too long goes on to a larger fleet. See [the decision](../deciding-once.md).

**Test.** Those with `names_a_version`, `too_long`, `only_the_next` and `most_room` in `tests/front/fleets/test_decisions.py`.

**Cost and what is left.** While a larger fleet is away, a prompt that is too long for that too gets 503, and 400 only afterwards. My first try gave the stand-in the home's context, on the wrong guess that a reply which outgrows its engine is cut short. It fails, so converting that one error was enough.
