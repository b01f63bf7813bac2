import pytest

from tests.promises.rig import Rig
from tests.promises.test_claims_end import stranded
from tests.worker.test_strongbox import Run, flipped_files, lose_power


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/killed-with-its-dispatcher.md")
def test_a_receipt_outlasts_a_loss_of_power_together_with_its_dispatcher(tmp_path):
    run = Run(tmp_path)
    kept = {run.answer(1)}
    run.review()
    run.review(1)
    lose_power(tmp_path)
    assert Run(tmp_path).found == kept


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/work-forfeited-by-a-rotation.md")
def test_work_that_a_crash_left_unsettled_is_paid_after_a_plain_rotation():
    rig = Rig()
    device = stranded(rig)
    rig.ticket_secrets, rig.past_secrets = [bytes(32)], rig.ticket_secrets
    rig.restart("d0")
    rig.run(6)
    assert rig.balances()[device.name] > 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/a-flipped-bit-in-a-receipt.md")
def test_a_flipped_bit_costs_one_receipt_at_most(tmp_path):
    assert all(found for _, found in flipped_files(tmp_path))
