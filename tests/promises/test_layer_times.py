"""What the status says of the devices' pace."""

from tests.promises.rig import Rig
from tests.promises.wires import FAR_S


def test_a_layers_time_is_right_from_the_first_tokens():
    rig = Rig()
    rig.device(delay_s=FAR_S)
    rig.warm_up()
    rig.finish(rig.chat(max_tokens=3))
    times_s = list(rig.engine._bundles.layer_s.values())
    assert times_s and all(2 * FAR_S <= time_s < 4 * FAR_S for time_s in times_s)
