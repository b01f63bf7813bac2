"""An open bug of a front that is short of CPU."""

import pytest

from shoal.ingress.shedding import Shedder

HEARING_S, REFUSAL_S = 0.003, 0.0011  # Of a whole core, as measured in journal/starved-fronts.md.


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no error can be sent before a handshake")
@pytest.mark.parametrize(("core", "deadline_s"), [(0.15, 12), (1, 1)], ids=["starved", "a free core"])
def test_all_of_a_herd_are_heard_or_refused_by_their_deadline(core, deadline_s):
    shedder, now_s, herd = Shedder(), 0.0, 2000
    shedder.showed_key.append(True)
    for number, ticket in enumerate([shedder.join(ahead, now_s) for ahead in range(herd)], 1):
        now_s += (REFUSAL_S if shedder.sheds(ticket, herd - number, now_s) else HEARING_S) / core
    assert now_s < deadline_s
