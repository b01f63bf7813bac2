import pytest

from tests.worker.test_strongbox import Run, lose_power


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/killed-with-its-dispatcher.md")
def test_a_receipt_outlasts_a_loss_of_power_together_with_its_dispatcher(tmp_path):
    run = Run(tmp_path)
    kept = {run.answer(1)}
    run.review()
    run.review(1)
    lose_power(tmp_path)
    assert Run(tmp_path).found == kept
