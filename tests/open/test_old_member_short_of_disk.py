import pytest

from shoal.store.gate import make_plan
from tests.store.test_gate import ALL, UNREADABLE, log, stopped


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/a-stale-log-led.md")
def test_a_member_of_the_last_release_that_may_only_be_short_of_disk_is_waited_for():
    """That release gives no name, and calls such a disk unreadable. Its log may be the only whole one."""
    reports = stopped(a=UNREADABLE, b=log(1, 1), c=log(1, 5))
    reports["b"].name, reports["c"].name = "bc"
    assert make_plan(reports, ALL) is None
