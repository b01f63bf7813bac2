import aiohttp

from shoal.model.toy import make_toy
from shoal.worker.transfer import transfer
from tests.slice_stores import FaultyStore, in_parts


async def test_a_slice_may_come_in_parts(tmp_path):
    model, chunks = make_toy(tmp_path, layers=1, experts=16), {}
    [[info]] = model.manifest.slices
    async with FaultyStore(model) as store, aiohttp.ClientSession() as session:
        store.fault = in_parts
        await transfer(session, None, f"{store.url}/{info.hash}", range(info.size_bytes), chunks.__setitem__)
    assert b"".join(chunks.values()) == model.read(info.hash)
