"""Promise 1 while `cells_per_layer` changes, and each process hears of it at another time."""

from itertools import permutations

import pytest

from shoal.steward.placement import resize
from shoal.wire.cluster_map import Cell, cells_by_id
from tests.promises.rig import Rig
from tests.promises.toys import LAYERS, toy


def test_a_cell_keeps_its_id_however_many_others_there_are():
    seen = {}
    for count in (1, 3, 2, 1):
        for cell_id, cell in cells_by_id(resize([], 60, count)).items():
            assert seen.setdefault(cell_id, cell.layer) == cell.layer
    assert len(seen) == 180


@pytest.mark.parametrize("order", list(permutations(["engine", "dispatcher", "market"])), ids="-".join)
def test_replies_stay_exact_while_cells_come_and_go(order):
    rig = Rig()
    devices = [rig.device(), rig.device()]
    rig.warm_up()

    def regrant():
        """One device moves to each layer's last cell."""
        last = {cell.layer: cell_id for cell_id, cell in cells_by_id(rig.cells).items()}
        slices = toy().manifest.slices
        devices[1].slots = [(last[layer], info.hash) for layer in range(LAYERS) for info in slices[layer]]
        rig.grant(devices[1])

    news = {
        "engine": rig.tell_engine,
        "dispatcher": lambda: rig.station.follow(rig.models),
        "market": regrant,
    }
    for count in (2, 1, 3, 1):
        rig.cells = [Cell(layer, rig.names) for layer in range(LAYERS) for _ in range(count)]
        replies = []
        for hearer in order:
            replies.append(rig.chat(seed=len(rig.replies)))
            rig.run(0.01)
            news[hearer]()
            rig.run(0.3)
        rig.finish(*replies)
    rig.settle()
