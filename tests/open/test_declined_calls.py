import pytest

from tests.promises.rig import Rig
from tests.promises.test_minting import decline_calls
from tests.store.fakes import away


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/declined-call-paid.md")
def test_a_declined_call_is_not_paid_though_its_dispatcher_died_before_it_stored_that():
    rig = Rig()
    cheat, _ = rig.device(), rig.device(delay_s=0.02)
    rig.warm_up()
    rig.station.store.network, receive = away, cheat.receive
    declined = decline_calls(cheat)
    rig.finish(rig.chat())
    rig.restart("d0")
    cheat.receive = receive
    cheat.receipts.restore(declined)
    rig.run(8)
    assert rig.balances()[cheat.name] == 0
