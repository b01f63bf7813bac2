import pytest

from tests.cluster.test_strangers import handshakes_before_anothers

HANDSHAKE_S, SHORT_DEADLINE_S = 0.003, 0.5


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/late-behind-a-herds-handshakes.md"
)
async def test_a_herd_of_many_addresses_leaves_another_time_for_a_short_deadline(monkeypatch):
    herd = [f"127.0.1.{number}" for number in range(1, 255)]
    assert await handshakes_before_anothers(monkeypatch, herd) * HANDSHAKE_S < SHORT_DEADLINE_S
