import pytest

from tests.worker.test_receipt_store import Run, lose_power, synced  # noqa: F401


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/killed-with-its-dispatcher.md")
def test_a_receipt_outlasts_a_loss_of_power_together_with_its_dispatcher(tmp_path, synced):  # noqa: F811
    run = Run(tmp_path)
    owed = {run.answer(1)}
    run.review()
    run.review(1)
    lose_power(tmp_path, synced)
    assert Run(tmp_path).found == owed
