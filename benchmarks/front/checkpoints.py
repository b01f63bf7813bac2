"""What checkpointing costs a front that streams a third of the collective's chats. SQLite stands in."""

import asyncio
import random
import tempfile
import time
from contextlib import ExitStack
from functools import partial
from pathlib import Path

from shoal.front.charges import Cost, Prompt
from shoal.front.ids.checkpoints import BYTES_PER_S, PERIOD_S, Checkpoints, ReplyProgress
from shoal.front.ids.sealing import Seal
from shoal.store.sqlite import SqliteStore

REPLIES, TOKENS, VOCABULARY, WRITES = 1_700, 100, 50_000, 20
COST = Cost(Prompt(1_800_000_000_000, 1000, 500), TOKENS)


async def main(folder: Path) -> None:
    store = SqliteStore(folder / "store.sqlite")
    checkpoints = Checkpoints(store, "c0")
    replies = [random.choices(range(VOCABULARY), k=TOKENS - WRITES) for _ in range(REPLIES)]
    with ExitStack() as stack:
        for tokens in replies:
            read = partial(ReplyProgress, tokens, random.randbytes(32), "c0/engine-0", "c1/engine-0", COST)
            stack.enter_context(checkpoints.following(random.randbytes(32), Seal(random.randbytes(64)), read))
        began_s = time.process_time()
        for _ in range(WRITES):
            for tokens in replies:
                tokens.append(VOCABULARY)
            size_bytes = await checkpoints.write()
        write_s = (time.process_time() - began_s) / WRITES
    await store.close()
    period_s = max(PERIOD_S, size_bytes / BYTES_PER_S)
    print(f"{size_bytes / 1000:.0f} kB every {period_s:.1f} s, for {write_s * 1000:.1f} ms of CPU")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary:
        asyncio.run(main(Path(temporary)))
