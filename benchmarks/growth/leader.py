"""How long the leader's rounds and its folds of the ledger hold its loop, at 250,000 devices.

    python -m benchmarks.growth.leader

All devices have names and owners, and one call in 1,000 leaves a hole. A coordinator leaves and returns.
journal/growth.md has the figures.
"""

import gc
import random
import tempfile
import time
from pathlib import Path

import msgspec
import uvloop

from benchmarks.growth import size
from shoal.cluster.state import CoordinatorRecord
from shoal.config.settings import Address, Settings
from shoal.ledger import records
from shoal.ledger.balances import Balances
from shoal.ledger.folding import ROUND_S, Folder
from shoal.ledger.writer import CreditWriter
from shoal.market.service import YOUNG_ONLY_GC_THRESHOLDS
from shoal.steward.planner import FIRST_STATE, Planner
from shoal.store.sqlite import SqliteStore
from shoal.wire.cluster_map import Coordinator

MOST_HOLES = 4  # Of a device, in a round of about 2,000 calls.


def heartbeat(name: str) -> bytes:
    engines, dispatchers = (
        [each for each in size.processes(kind) if each.coordinator == name]
        for kind in ("engine", "dispatcher")
    )
    about = Coordinator(name, "url", ""), Address(name), "", engines, dispatchers, 1, ["v1"], []
    return msgspec.msgpack.encode(CoordinatorRecord(*about, reaches=tuple(size.COORDINATORS)))


def time_rounds() -> float:
    names, state, times_s, beats = size.COORDINATORS, FIRST_STATE, [], {}
    members, said = {name: Address(name) for name in names[:3]}, {name: heartbeat(name) for name in names}
    settings = Settings(
        name=names[0],
        dir=Path(),
        secret_file=Path(),
        store_members=members,
        cells_per_layer=size.CELLS_PER_LAYER,
        away_s=20,
    )
    planner = Planner(settings, 1, state, lambda version: size.LAYERS, lambda version: True)
    for round in range(300):
        began_s = time.thread_time()
        for name in names[:-1] if 100 <= round < 200 else names:
            beats[name] = round, msgspec.msgpack.decode(said[name], type=CoordinatorRecord)
        state = planner.step(state, beats, "v1", 0.5)
        times_s.append(time.thread_time() - began_s)
    assert len(state.map.cells) == size.LAYERS * size.CELLS_PER_LAYER and len(state.members) == len(names)
    print(f"a round: {1000 * sorted(times_s)[150]:.0f} ms, and {1000 * max(times_s):.0f} ms at most")
    return max(times_s)


async def time_folds(store: SqliteStore) -> float:
    rng, folder, credited, holds_s = random.Random(1), Folder(store), 0, []
    writers = [CreditWriter(store) for _ in size.processes("dispatcher")]
    devices = [(rng.choice(writers), rng.randbytes(12).hex()) for _ in range(size.DEVICES)]
    for writer, device in devices:
        writer.describe(device, f"laptop {device[:8]}", f"owner {device[:4]}")
    for writer in writers:
        await writer.commit()
    for round in 1, 2, 3:
        for writer, device in devices:
            for _ in range(1 + rng.randint(0, MOST_HOLES)):
                writer.credit(device, *writer.issue(device, 1002), 1000)
                credited += 1000
        for writer in writers:
            await writer.commit()
        gc.freeze()  # The writers are not the leader's.
        began_s = time.process_time()
        holds_s.append(await size.longest_hold_s(folder.fold(ROUND_S * round, records.day_of(time.time()))))
        print(f"a fold: {time.process_time() - began_s:.1f} s of CPU, {1000 * holds_s[-1]:.0f} ms at once")
    assert sum((await Balances(store).page("", size.DEVICES)).values()) == credited
    return max(holds_s)


if __name__ == "__main__":
    gc.set_threshold(*YOUNG_ONLY_GC_THRESHOLDS)
    with tempfile.TemporaryDirectory() as folder:
        held_s = time_rounds(), uvloop.run(time_folds(SqliteStore(Path(folder) / "store.sqlite")))
    assert max(held_s) <= size.MOST_HELD_S
