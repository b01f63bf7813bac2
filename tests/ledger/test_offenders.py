import time

from shoal.ledger.balances import Balances, Offender
from shoal.ledger.folding import Folder
from shoal.ledger.records import day_of
from shoal.ledger.writer import CreditWriter
from tests.store.fakes import MemoryStore


async def test_offenders_are_found_in_old_days_the_last_fold_and_open_batches(monkeypatch):
    store, now = MemoryStore(), time.time()
    for days_ago, liars in (9, "ab"), (2, "bc"), (1, "c"), (0, "bd"):
        monkeypatch.setattr(time, "time", lambda then=now - days_ago * 86_400: then)
        writer = CreditWriter(store)
        writer.describe("c", "rig", "Eve")
        writer.credit("honest", *writer.issue("honest", 1), 1)
        for liar in liars:
            writer.refuse(liar, 4)
        await writer.commit()
        if days_ago:
            await Folder(store).fold(0.0, day_of(time.time()))
    today, yesterday = day_of(now), day_of(now - 86_400)
    assert await Balances(store).offenders(7) == [
        Offender("b", "", "", 8, today),
        Offender("d", "", "", 4, today),
        Offender("c", "rig", "Eve", 8, yesterday),
    ]
    assert {each.device: each.refused for each in await Balances(store).offenders(0)} == {"b": 4, "d": 4}
