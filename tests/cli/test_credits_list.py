"""`shoal credits` says when it shows only some names and owners."""

import pytest
from click.testing import CliRunner

from shoal.cli import credits


@pytest.mark.parametrize("devices", [20, 21])
def test_a_list_that_is_cut_says_so(monkeypatch, devices):
    totals = {f"d{number}": 1 for number in range(devices)}
    top = [{"device": each, "name": each, "owner": each, "total": 1, "devices": 1} for each in totals][:20]
    answer = {"credits": totals, "next": None, "devices": top, "owners": top}
    monkeypatch.setattr(credits, "call", lambda *_: answer)
    assert ("top 20" in CliRunner().invoke(credits.command, catch_exceptions=False).output) == (devices > 20)
