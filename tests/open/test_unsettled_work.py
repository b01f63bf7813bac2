import pytest

from tests.promises.rig import Rig
from tests.worker.test_receipt_store import Run, lose_power, synced  # noqa: F401


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/killed-with-its-dispatcher.md")
def test_a_receipt_outlasts_a_loss_of_power_together_with_its_dispatcher(tmp_path, synced):  # noqa: F811
    run = Run(tmp_path)
    owed = {run.answer(1)}
    run.review()
    run.review(1)
    lose_power(tmp_path, synced)
    assert Run(tmp_path).found == owed


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/unpaid-calls.md")
def test_the_last_calls_of_a_machine_that_lost_power_are_paid_after_a_new_secret():
    """Neither its log nor its memory has them."""
    rig = Rig()
    device = rig.device()
    rig.warm_up()
    device.withholds = lambda wants: True
    rig.chat()
    rig.run_until(lambda: device.withheld)
    rig.ticket_secrets, rig.past_secrets, device.slots = [bytes(32)], rig.ticket_secrets, []
    rig.restart("d0")
    rig.run(6)
    assert rig.balances()[device.name] > 0
