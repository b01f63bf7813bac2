"""Only a stream that no engine may have taken leaves its id to another content or version."""

import pytest
from msgspec.structs import replace

from checks.findings import Findings
from checks.judge_replies import _judge_refusals, _judge_retries
from checks.records import Attempt, Record

REFUSED = Attempt("id", "a", {}, True, 15, 0, outcome="error", ended=3000, status=200, versions=["old"])
LATER = replace(REFUSED, sent=4000, ended=5000, outcome="done", text="Hi")


@pytest.mark.parametrize("later", [{"versions": ["new"]}, {"content": {"seed": 1}}, {"status": 409}])
@pytest.mark.parametrize(
    "taken", [{}, {"text": "H"}, {"queued": True}, {"outcome": "hung_up"}, {"ended": 1000}, {"ended": 6000}]
)
def test_any_sign_that_an_id_was_taken_holds_later_attempts_to_it(taken, later):
    rival = replace(REFUSED, content={"seed": 2}, status=429)
    attempts, findings = [replace(REFUSED, **taken), replace(LATER, **later), rival], Findings()
    _judge_retries(attempts, findings)
    _judge_refusals(attempts, Record(), findings)
    assert bool(findings.broken) == bool(taken)


@pytest.mark.parametrize("shown", [{}, {"versions": ["old"]}, {"ended": 1000}])
def test_a_client_that_left_before_any_event_of_a_late_stream_has_bound_nothing(shown):
    left = replace(REFUSED, **{"outcome": "hung_up", "versions": []} | shown)
    _judge_retries([left, replace(LATER, content={"seed": 1})], findings := Findings())
    assert bool(findings.broken) == bool(shown)


@pytest.mark.parametrize("outcome", ["hung_up", "error"])
def test_but_the_seed_in_its_headers_holds_for_the_same_content(outcome):
    waited = replace(REFUSED, outcome=outcome, versions=[], seed=1)
    _judge_retries([waited, replace(LATER, seed=2)], findings := Findings())
    assert findings.broken


EARLIER = replace(LATER, sent=0, first_token=100)
ANSWERED = replace(LATER, first_token=4500)
RIVAL = replace(REFUSED, sent=200, content={"seed": 2})


@pytest.mark.parametrize(
    "attempts",
    [
        pytest.param([REFUSED, replace(LATER, seed=1)], id="another seed"),
        pytest.param([EARLIER, RIVAL], id="other content during an answer"),
        pytest.param(
            [EARLIER, replace(REFUSED, sent=200, versions=["new"])], id="another version during one"
        ),
        pytest.param([RIVAL, ANSWERED, replace(REFUSED, sent=6000, ended=6001, status=409)], id="409 after"),
    ],
)
def test_an_untaken_stream_excuses_no_other_seed_and_nothing_after_a_token(attempts):
    _judge_retries(attempts, findings := Findings())
    _judge_refusals(attempts, Record(), findings)
    assert findings.broken
