import numpy as np
import pytest

from tests.dispatch.limping import LimpingLayer


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/limping-dispatcher.md")
def test_lateness_that_all_answers_share_is_not_learned_as_slow_experts(tmp_path, monkeypatch):
    layer = LimpingLayer(tmp_path, monkeypatch, sessions=300)
    gpus = [each._session.device.seat for each in layer.devices if each.profile.group.name == "gpus"]
    seats = layer.dispatcher._tables.seats
    calm_s = np.median(seats.expert_s[gpus])
    layer.path.limp = 0.7
    layer.play(4)
    assert np.median(seats.expert_s[gpus]) < 1.5 * calm_s
