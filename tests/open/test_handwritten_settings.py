"""`shoal up` in a folder where the user has set a coordinator up by hand."""

import contextlib

import pytest

from shoal.cli.loopback import LoopbackCluster, Wishes
from shoal.errors import BadInput


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="It is taken for a first run that was cut short"
)
def test_the_users_own_settings_are_kept(tmp_path):
    config = tmp_path / "c0" / "shoal.toml"
    config.parent.mkdir()
    config.write_text(mine := 'name = "c0"\ndir = "data"\nsecret_file = "secret"\napi_keys = true\n')
    with contextlib.suppress(BadInput):
        LoopbackCluster(tmp_path, Wishes(port=0), print)
    assert config.read_text() == mine
