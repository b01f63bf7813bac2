"""A bar follows its device to other dispatchers, through the market."""

from msgspec.structs import replace

from shoal.dispatch.devices.bars import FIRST_BAR_S
from shoal.model.experts.work import BOTH
from shoal.wire.market_messages import Grants
from tests.market.bazaar import Bazaar, layers, volunteer
from tests.promises.lies import add_to_sums, flip_bit
from tests.promises.rig import Rig


def flip_a_proof(work, sums, proofs):
    return sums, flip_bit(proofs, 20)


def market_after_a_lie_and_a_hang_up(later_s):
    """Gives its grant for the liar, who has then dialled other dispatchers."""
    rig, bazaar = Rig(), Bazaar(layers(1, 4))
    liar = rig.device()
    liar.lie, liar._dial = flip_a_proof, lambda station: None
    rig.run_until(lambda: rig.station.barred_s(liar))
    liar.wire.close()
    rig.run(1)
    for report in rig.station.reports:
        bazaar.market.report("one", replace(report, devices=[], demand=[], waits=[]), bazaar.now)
    bazaar.run(later_s)
    bazaar.devices[liar.id] = volunteer(liar.id, 1, "home")
    bazaar.run(1)
    return bazaar.grants[liar.id]


def test_a_liar_that_hangs_up_at_once_is_barred_everywhere():
    grant = market_after_a_lie_and_a_hang_up(10)
    assert not grant.slots and FIRST_BAR_S / 2 < grant.barred_s < FIRST_BAR_S


def test_a_second_offence_at_another_dispatcher_gets_a_longer_bar():
    grant, rig = market_after_a_lie_and_a_hang_up(FIRST_BAR_S), Rig()
    assert not grant.barred_s
    rig.station.act(rig.station.tell, rig.station.market, Grants(0, [replace(grant, slots=[])]))
    liar = rig.device()
    liar.lie = flip_a_proof
    rig.run_until(lambda: rig.station.barred_s(liar))
    assert rig.station.barred_s(liar) > 3 * FIRST_BAR_S


def test_a_false_sum_for_a_probe_leaves_nothing_in_the_ledger(monkeypatch):
    refused = []
    monkeypatch.setattr(
        "shoal.ledger.writer.CreditWriter.refuse", lambda *arguments: refused.append(arguments)
    )
    rig = Rig()
    liar = rig.device(delay_s=0.0001)
    liar.lie = add_to_sums(1, kinds=(BOTH,))
    rig.run_until(lambda: rig.station.barred_s(liar))
    assert not refused
