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
