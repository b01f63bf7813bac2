"""An engine refuses the chats of another release's front that it would answer otherwise, or never."""

import math

import pytest

from shoal.model.text.body import REVISION
from tests.engine.fleet import Fleet
from tests.engine.test_options import OPTIONS, Recorded
from tests.model.test_stray_calls import NO_CALLS


@pytest.mark.parametrize(
    ("name", "revision", "patience_s", "failure"),
    [
        ("penalties", 0, math.inf, None),
        ("grammar", REVISION, math.inf, None),
        ("grammar", 3, math.inf, "version"),
        ("grammar", 2, math.inf, "version"),
        ("grammar", 0, math.inf, "version"),
        ("grammar", 0, 60.0, "busy"),
        ("penalties", REVISION + 1, math.inf, "version"),
    ],
)
def test_only_what_is_sampled_alike_is_taken(name, revision, patience_s, failure):
    reply = Recorded(OPTIONS[name])
    reply.revision, reply.patience_s = revision, patience_s
    assert Fleet().start(reply).failure == failure


def test_free_text_of_revision_3_is_not_taken():
    reply = Recorded(NO_CALLS)
    reply.revision = 3
    assert Fleet().start(reply).failure == "version"
