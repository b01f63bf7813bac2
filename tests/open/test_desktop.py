"""Open bugs of the window's choices."""

import pytest

from shoal.cli.desktop import choices
from shoal.cli.desktop.choices import Choices

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")


def test_one_clusters_authority_is_not_trusted_for_the_next(tmp_path):
    choices.save(tmp_path, Choices("https://shoal.example.org", "1MB", "50GB"))
    (tmp_path / choices.CA_NAME).write_text("the first cluster's")
    choices.save(tmp_path, Choices("https://other.example.org", "1MB", "50GB"))
    assert not any(each.startswith("--ca") for each in choices.load(tmp_path).arguments(tmp_path))
