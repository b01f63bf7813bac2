import pytest

from tests.promises.rig import Rig
from tests.worker.test_core import Volunteer, claim_on_a_slow_uplink
from tests.worker.test_strongbox import Run


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/workers-that-never-served.md")
async def test_a_claim_that_takes_two_minutes_to_send_is_paid():
    volunteer = Volunteer(Rig(dispatchers=2))
    await volunteer.play(4)
    claim_on_a_slow_uplink(volunteer, 1, 3_600_000)
    try:
        await volunteer.play(400, until=lambda: volunteer.worker.credited == 1)
    finally:
        volunteer.running.cancel()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/lost-receipts.md")
def test_a_receipt_outlasts_a_worker_that_is_killed_together_with_its_dispatcher(tmp_path):
    run = Run(tmp_path)
    kept = {run.answer(1)}
    run.review()
    run.review(1)
    assert Run(tmp_path).found == kept
