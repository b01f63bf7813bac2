"""What an old release finds when it is started again, and what the next upgrade finds after it."""

import tomllib

from shoal.config.settings import load_settings
from shoal.deploy.local import LocalCoordinator, plan_coordinator


def test_release_0_2_1_reads_the_settings_of_a_plain_up(tmp_path):
    config = LocalCoordinator(plan_coordinator(tmp_path, "c0", {"local_only": True}), "s" * 32).config
    assert "local_only" not in tomllib.loads(config.read_text())
    assert load_settings(config).local_only
