from shoal.ledger.balances import Balances, Owner
from shoal.ledger.writer import CreditWriter
from tests.store.fakes import MemoryStore


async def test_one_owner_however_it_was_typed():
    store = MemoryStore()
    writer = CreditWriter(store)
    await writer.commit()
    spellings = ["Zoë Ng", "Zoë Ng ", " zoë  ng", "Zoe\u0308\u00a0Ng\u200b", "\ufeffZOË NG\n", "Zoe Ng", " "]
    for index, owner in enumerate(spellings):
        device, pieces = f"device-{index}", 1 if index else 10
        writer.describe(device, None, owner)
        writer.credit(device, *writer.issue(device, pieces), pieces)
    await writer.commit()
    assert await Balances(store).owners(10) == [Owner("Zoë Ng", 14, 5), Owner("Zoe Ng", 1, 1)]
