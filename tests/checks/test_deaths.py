"""Which lines of a coordinator's log the check takes for a role's end."""

import pytest

from checks.coordinator import TRUNK_ENDED, deaths_in

TRUNK = "c0/trunk-0 exited with status -9; starting it again"
LOSS, BUG = (f"c0/engine-1 Traceback {error}" for error in (TRUNK_ENDED, "KeyError"))
EXIT, OTHERS_EXIT = (f"c0/engine-{at} exited with status 1; starting it again" for at in (1, 0))


@pytest.mark.parametrize(
    ("log", "deaths"),
    [
        ([LOSS, TRUNK, EXIT], [TRUNK]),
        ([LOSS, EXIT], [LOSS, EXIT]),
        ([TRUNK, BUG, EXIT], [TRUNK, BUG, EXIT]),
        ([TRUNK, LOSS, OTHERS_EXIT, EXIT, EXIT], [TRUNK, OTHERS_EXIT, EXIT]),
        ([TRUNK, LOSS, EXIT, LOSS, EXIT], [TRUNK, LOSS, EXIT]),
    ],
)
def test_only_a_trunks_end_excuses_an_engines(log, deaths):
    assert deaths_in("\n".join(log)) == deaths
