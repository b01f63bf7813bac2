"""Engines and dispatchers hardly ever collect cycles, so what comes and goes must leave none."""

from tests.cycles import no_collector
from tests.engine.drafters import Oracle
from tests.promises.lies import add_to_sums
from tests.promises.rig import Rig


def test_chats_links_and_devices_that_come_and_go_leave_no_cycles():
    rig = Rig(dispatchers=2, drafter=Oracle())
    rig.phones(copies=2)
    rig.warm_up()
    with no_collector() as garbage:
        for turn in range(3):
            liar = rig.device()
            rig.warm_up()
            chats = [rig.chat([turn + 1] * 40 + [seed], 30, seed) for seed in range(6)]
            rig.run(0.2)
            liar.lie = add_to_sums(1)
            for chat in chats[:3]:
                chat.stop_on(rig.engine, rig.now)
            rig.run(0.1)
            rig.station.detach()
            rig.run(0.2)
            rig.station.attach()
            rig.finish(*chats[3:])
            liar.wire.close()
        rig.run(30)
        assert rig.rollbacks
        assert not {
            name: n for name, n in garbage().items() if name.startswith(("shoal.engine", "shoal.disp"))
        }
