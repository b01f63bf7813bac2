"""An engine may have loaded the model, and have room, before it reaches the devices."""

import pytest

from shoal.front.choice import EngineLoad, Wish, choose
from shoal.wire.row_messages import CellHealth, Health
from tests.engine.fleet import Fleet
from tests.promises.toys import LAYERS


def reported(name, covered_layers):
    fleet, engine = Fleet(), EngineLoad(name, name)
    cells = [CellHealth(layer, 1, **fleet.health) for layer in range(covered_layers)]
    fleet.engine.handle(fleet._link, Health(cells), fleet.now)
    if not covered_layers:
        fleet.engine.on_close(fleet._link, fleet.now)
    engine.report(fleet.engine.load())
    return engine


@pytest.mark.parametrize("covered_layers", [0, LAYERS - 1])
@pytest.mark.parametrize("wish", [Wish(20), Wish(2000, ["restarted"], is_later_turn=True)])
def test_a_chat_passes_over_an_engine_that_lacks_a_layer_unless_all_do(covered_layers, wish):
    restarted, well = reported("restarted", covered_layers), reported("well", LAYERS)
    assert choose([restarted, well], wish) is well
    assert choose([restarted, reported("other", covered_layers)], wish) is restarted
