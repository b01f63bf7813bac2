import pytest

from tests.cluster.test_strangers import handshakes_before_anothers

HANDSHAKE_S, SHORT_DEADLINE_S = 0.003, 0.5


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/handshakes-blamed-on-store.md")
async def test_a_herds_handshakes_leave_another_address_time_for_a_short_deadline(monkeypatch):
    herd = [f"127.0.1.{number}" for number in range(1, 41)] * 8
    assert await handshakes_before_anothers(monkeypatch, herd) * HANDSHAKE_S < SHORT_DEADLINE_S
