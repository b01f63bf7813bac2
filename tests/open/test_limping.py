"""A dispatcher that is behind, or whose answers are all late alike, must not make more work of each row."""

from functools import partial

import numpy as np
import pytest

from tests.dispatch.limping import LimpingLayer

OPEN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/limping-dispatcher.md")


@pytest.fixture
def layer_of(tmp_path, monkeypatch):
    return partial(LimpingLayer, tmp_path, monkeypatch)


@OPEN
def test_a_dispatchers_own_lag_is_not_learned_as_slow_experts(layer_of):
    layer = layer_of(sessions=320)
    gpus = [each._session.device.seat for each in layer.devices if each.profile.group.name == "gpus"]
    seats = layer.dispatcher._tables.seats
    calm_s = np.median(seats.expert_s[gpus])
    layer.own.limp = 0.6
    layer.play(6)
    assert np.median(seats.expert_s[gpus]) < 1.5 * calm_s


@OPEN
def test_answers_that_are_all_late_alike_start_no_storm_of_hedges(layer_of):
    layer = layer_of(sessions=300)
    calm = layer.play(1)
    layer.path.limp = 0.7
    assert layer.play(4).hedges < 0.5
    layer.path.limp = 0
    layer.play(3)
    assert layer.play(1).row_s < 1.2 * calm.row_s
