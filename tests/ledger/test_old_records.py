from shoal.ledger import records
from shoal.ledger.balances import Balances
from shoal.ledger.folding import Folder
from shoal.ledger.writer import CreditWriter
from tests.store.fakes import MemoryStore


async def test_the_declined_calls_that_0_2_1_stored_change_no_total_and_go_after_a_day():
    store, device = MemoryStore(), "0" * 32
    folder, writer = Folder(store), CreditWriter(store)
    await folder.fold(0, "2027-01-01")
    keys = []
    for run in records.new_run(0), records.new_run(records.UNDATED):
        keys.append(records.run_key(run + b"?"))
        await store.put_if_absent(keys[-1], records.encode({device: [0, 100]}))
        writer.credit(device, run, 0, 3)
    await writer.commit()
    for day in range(3):
        await folder.fold(2 * day * records.CLAIM_WINDOW_S, "2027-01-01")
        assert (await Balances(store).of(device)).total == 6
    assert [await store.get(key) for key in keys] == [None, None]
