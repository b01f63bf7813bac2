import pytest

from tests.engine.test_window import Crowd


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/prompt-window.md")
def test_prompts_that_queue_are_not_blamed_for_a_fleet_that_has_become_slower():
    crowd = Crowd()
    crowd.run(33, lambda share: 2)
    assert crowd.window.share > 1
