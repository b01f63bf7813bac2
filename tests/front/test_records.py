import asyncio

from shoal.front import records
from shoal.front.records import Binding, Records
from shoal.front.sealing import Seal
from shoal.model.text.transcript import ChoiceAnswer
from shoal.store.sqlite import SqliteStore


async def test_an_answer_is_kept_through_a_long_outage_of_the_store(tmp_path, monkeypatch):
    store = SqliteStore(tmp_path / "store")
    failures = iter(range(100))
    patiently = records.patiently

    async def after_an_outage(call):
        if next(failures, None) is not None:
            await asyncio.sleep(0)
            raise records.errors.store_away()
        return await patiently(call)

    monkeypatch.setattr(records, "patiently", after_an_outage)
    binding = Binding(b"content", "version", "toy", 1, 0.0, "engine", None)
    answer = ChoiceAnswer(["hello"], "stop", b"digest", 1, 0)
    seal = Seal(bytes(64))
    kept = Records(store)
    kept.save_soon("key", binding, seal, [answer])
    await kept.finish_saving(60)
    assert await kept.answers("key", binding, seal) == [answer]
    await store.close()
