"""What engines are told of a cell's load."""

import pytest

from tests.dispatch.asking import Asker
from tests.dispatch.test_policy import throttle
from tests.promises.rig import Rig
from tests.promises.toys import toy


@pytest.mark.parametrize("staged_holders", [1, 2])
def test_a_staged_version_does_not_hide_the_serving_ones_load(staged_holders):
    rig = Rig(models=[toy(), toy(1)])
    rig.station.follow(rig.models, serving=toy().version)
    throttle(rig.device(), 0.01)
    for _ in range(staged_holders):
        rig.device(model=toy(1))
    rig.warm_up()
    asker = Asker(rig)
    asker.ask(*(asker.row() for _ in range(200)), prompt_tokens=200)
    rig.run(2)
    assert max(cell.backlog_s for cell in asker.cells) > 1
