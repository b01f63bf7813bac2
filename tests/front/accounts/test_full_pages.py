"""However many requests an account makes in a minute, each is charged once."""

import pytest

from shoal.front import charges
from shoal.front.accounts import use_records
from shoal.front.accounts.usage import Usage
from shoal.front.charges import Meter, Tariff
from shoal.store import base
from tests.front.accounts.test_usage import add
from tests.store.fakes import MemoryStore


@pytest.fixture(autouse=True)
def small_records(monkeypatch):
    monkeypatch.setattr(base, "MAX_VALUE_BYTES", 1500)
    monkeypatch.setattr(charges, "FULL_BYTES", 800, raising=False)


@pytest.mark.parametrize("at_once", [7, 300])
async def test_requests_beyond_a_full_page_and_their_retries_pay_once(tmp_path, at_once):
    store = MemoryStore()
    first, second = Usage(store, "c0", tmp_path), Usage(store, "c1", tmp_path)
    for front, tokens, names in (first, 3, range(300)), (second, 5, range(299, -1, -1)):
        for count, name in enumerate(names, 1):
            add(front, requests=1, tokens=tokens, name=str(name))
            if not count % at_once:
                await front.write()
        assert (await front.read_all())["ada"]["tokens"] == 300 * tokens
    for name in range(100):
        add(first, tokens=1, minute=2, name=f"later {name}")
    used = {"ada": {"requests": 600, "tokens": 1600}}
    assert await first.read_all() == used and not first.meters
    for _ in "ab":
        await use_records.sweep(store, 3 * 86_400)
    assert await first.read_all() == used and not await store.scan(use_records.PAGES)


async def test_a_retry_finds_its_prompts_price_beyond_a_full_page(tmp_path):
    front = Usage(store := MemoryStore(), "c0", tmp_path)
    for _ in range(100):
        add(front, tokens=1)
    await front.write()
    meter = Meter.new("ada")
    meter.on_opened(0, Tariff(40))
    meter.on_started(0, 10, 1.0)
    front.follow(meter, 1, "id")
    await use_records.make_sure_of(store, [meter.last_reading])
    assert (await front.paid_prompts("ada", 1, "id"))[0].price == 30
    assert (await use_records.read_all(store))["ada"]["tokens"] == 130


async def test_running_requests_that_outgrow_their_page_and_their_retries_pay_once(tmp_path, monkeypatch):
    monkeypatch.setattr(charges, "FULL_BYTES", 600)
    store = MemoryStore()
    for tokens, indices in (1, range(32)), (3, range(31, -1, -1)):
        front, meters = Usage(store, "c0", tmp_path), [Meter.new("ada") for _ in range(10)]
        for index in indices:
            for name, meter in enumerate(meters):
                meter.on_opened(index, Tariff(1))
                meter.on_tokens(index, tokens)
                front.follow(meter, 1, str(name))
            await front.write()
        assert (await front.read_all())["ada"]["tokens"] == 320 * tokens
        assert [meter.reading.charged for meter in meters] == [32 if tokens == 1 else 64] * 10
        assert len(await front.paid_prompts("ada", 1, "0")) == 32
