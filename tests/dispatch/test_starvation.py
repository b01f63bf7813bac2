"""Rows leave a dispatcher whose machine keeps it from running, and come back, without flapping."""

import random
from itertools import groupby

import pytest

from shoal.process.starvation import HOLD_S, NAP_S, Starvation
from shoal.wire.cluster_map import Cell
from tests.dispatch.starved import Process
from tests.promises.rig import Rig
from tests.promises.toys import LAYERS


class Watched:
    def __init__(self, seed):
        self.rng = random.Random(seed)
        self.starvation, self.process, self.now = Starvation(), Process(self.rng), 0.0

    def play(self, seconds, stopped=0.0, busy=0.0, turn_s=5e-4):
        """Returns each grade that it had in turn, and when that began."""
        self.process.starvation, began_at, grades = stopped, self.now, []
        while self.now < began_at + seconds:
            in_turn_s = self.rng.expovariate(1 / turn_s) * (self.rng.random() < busy)
            took_s = ran_s = 0.0
            while took_s < NAP_S:
                took_s, ran_s = took_s + self.process.time_for(1e-3), ran_s + 1e-3
            took_s += self.process.time_for(in_turn_s)
            self.now += took_s
            self.starvation.note(took_s, busy * ran_s + in_turn_s, self.now)
            grades.append((self.starvation.grade, self.now - began_at))
        return [next(run) for _, run in groupby(grades, lambda each: each[0])]


@pytest.mark.parametrize("seed", range(5))
def test_a_limp_is_soon_seen_and_outlasts_the_load_but_not_its_cause(seed):
    watched = Watched(seed)
    assert watched.play(2, 0.6, busy=1)[1][1] < 0.5
    assert min(watched.play(30, 0.6))[0] and watched.starvation.grade == 2
    *_, (grade, since_s) = watched.play(20)
    assert grade == 0 and HOLD_S[0] < since_s < HOLD_S[0] + 2


@pytest.mark.parametrize(("busy", "turn_s"), [(1, 5e-4), (1, 0.1), (0.3, 0.02)])
def test_its_own_work_is_no_limp(busy, turn_s):
    assert max(Watched(0).play(30, 0, busy, turn_s))[0] == 0


def test_a_pause_now_and_then_is_no_limp():
    watched = Watched(0)
    for pause_s in (0.05, 0.5, 60):
        watched.starvation.note(pause_s, 0, watched.now)
        assert max(watched.play(1))[0] == 0


def test_a_machine_that_is_starved_on_and_off_is_left_for_ever_longer():
    watched = Watched(0)
    returns = [watched.play(3, 0.6) and watched.play(12)[-1][0] == 0 for _ in range(8)]
    assert returns == [True] * 2 + [False] * 6


def answerers(rig):
    rig.run(0.5)
    before = {name: station.answers for name, station in rig.stations.items()}
    rig.finish(rig.chat([len(rig.replies)], 4))
    return {name for name, station in rig.stations.items() if station.answers > before[name]}


def test_rows_go_to_whichever_is_less_starved_and_stay_exact_and_credited_once():
    rig = Rig(2)
    rig.device()
    rig.warm_up()
    for grades, name in {(0, 0): "d0", (1, 0): "d1", (1, 1): "d0", (2, 1): "d1", (0, 2): "d0"}.items():
        under_way = rig.chat([50 + len(rig.replies)], 60)
        for station, grade in zip(rig.stations.values(), grades, strict=True):
            station.dispatcher.load.starvation.grade = grade
        rig.finish(under_way)
        assert answerers(rig) == {name}
    rig.settle()


def test_a_standby_with_a_cell_of_its_own_takes_over_only_from_a_bad_limp():
    rig = Rig(2)
    rig.cells.append(Cell(LAYERS, ("d1",)))
    rig.tell_engine()
    rig.device()
    rig.warm_up()
    for rig.station.dispatcher.load.starvation.grade, name in (1, "d0"), (2, "d1"):
        assert answerers(rig) == {name}
    rig.stations["d1"].crash()
    assert answerers(rig) == {"d0"}
