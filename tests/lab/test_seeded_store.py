import aiohttp
import pytest
from aiohttp.test_utils import TestServer as Server

from shoal.errors import BadInput
from shoal.lab.seeded_store import seeded_store
from shoal.model.experts.slices import Slice, encode_slice
from shoal.model.slice_store import SliceStore
from shoal.model.toy import make_toy, vary_toy
from shoal.model.toy_slices import ToySlice
from shoal.model.trunk.noise import noise

SHAPE = {
    "layers": 2,
    "experts": 20,
    "hidden": 512,
    "intermediate": 80,
    "seed": 3,
}  # Slices of several chunks.


@pytest.mark.parametrize("arithmetic", [1, 2])
def test_a_generated_slice_is_the_file_that_the_library_writes(tmp_path, arithmetic):
    shape = make_toy(tmp_path, with_slices=False, **SHAPE).manifest.architecture
    data = b"".join(ToySlice("3", shape, arithmetic, 1, 0, 16).chunks())
    held = Slice.from_bytes(data)
    gate_up, down = noise("3 slice 1 0 gate_up", 16, 160, 512), noise("3 slice 1 0 down", 16, 512, 80)
    tensors = gate_up, held.gate_up_scales, down, held.down_scales, held.sigmoid
    assert data == encode_slice(1, 0, *tensors, rounded=arithmetic == 2)


async def test_the_store_generates_what_a_folder_would_hold_from_any_byte_on(tmp_path):
    whole, seeded = make_toy(tmp_path / "whole", **SHAPE), make_toy(tmp_path, with_slices=False, **SHAPE)
    assert seeded.version == whole.version
    assert {path.name for path in seeded.files.iterdir()} == whole.manifest.files(with_slices=False).keys()
    async with Server(seeded_store(seeded.manifest)) as server, aiohttp.ClientSession() as session:
        for info in seeded.manifest.slices_by_hash().values():
            data, url = whole.read(info.hash), server.make_url(f"/{info.hash}")
            assert (await SliceStore(str(server.make_url("/"))).read(info))[:] == data
            for start in 0, 5, 40_001, 100_003, len(data) // 2 + 7, len(data) - 1:
                async with session.get(url, headers={"Range": f"bytes={start}-"}) as got:
                    assert (got.status, await got.read()) == (206, data[start:])
        assert await (await session.get(url, headers={"Range": "bytes=3-9"})).read() == data[3:10]
        for bad in f"bytes={len(data)}-", "lines=1-":
            assert (await session.get(url, headers={"Range": bad})).status == 416
        assert (await session.get(server.make_url(f"/{seeded.manifest.ends.hash}"))).status == 404
    with pytest.raises(BadInput, match="one seed"):
        seeded_store(vary_toy(whole, tmp_path / "varied", seed=1).manifest)
