"""What devices upload for a row of 7168 x 2048 experts, counted on the sockets, while their uplinks are full.

    taskset -c 0-5 python -m benchmarks.dispatch.row_bytes [--compact] [--seed N]

The weights are Gaussian, as an import's are; a toy's take a bit more for each value. The count includes TLS,
framing, hedges and heartbeats. Every answer is compared. It needs what `full_width` needs.
"""

import argparse
import asyncio
import contextlib
import multiprocessing
import tempfile
from pathlib import Path

import msgspec
import numpy as np
import uvloop

from benchmarks.dispatch.full_width import PROBING_S, PROMPT_ROWS, WIDE, Meter, make_bundles, move
from benchmarks.dispatch.replaying_fleet import Profile, run_devices
from benchmarks.dispatch.rig import Load, coordinator_of, processes_of, split_cores, wait_until_settled
from benchmarks.model.compact_proofs import gaussian_bytes
from shoal.model.experts.expert import Slice, encode_slice
from shoal.model.format import FolderWriter, Model, SliceInfo
from shoal.model.toy import make_toy
from shoal.wire import peers
from shoal.wire.row_messages import ExpertOutput, FromDispatcher, Priority, Verdict

GPU, PHONE = Profile(slices=8, rtt_s=0.02, up_mbit=100), Profile(slices=1, rtt_s=0.05, up_mbit=10)
FLEET = [GPU] * 4 + [PHONE] * 32
PROMPTS_IN_FLIGHT = 96


class CheckedLoad(Load):
    """A bundle counts, and makes way for the next, only once its proofs are in. Or they could fall behind."""

    checked = 0

    def _hear(self, link: peers.Link, message: FromDispatcher) -> None:
        sending, self._sending = self._sending, False
        super()._hear(link, message)
        self._sending = sending
        if isinstance(message, Verdict) or (isinstance(message, ExpertOutput) and message.checked):
            self.checked += 1
            if sending:
                self._ask(link)


def with_gaussian_weights(toy: Model, out: Path, recipe: dict[str, bool]) -> Model:
    writer, rng = FolderWriter(out), np.random.default_rng(toy.manifest.made_from["seed"])
    for info in (*toy.manifest.layers, toy.manifest.ends, toy.manifest.tokenizer):
        writer.add(toy.read(info.hash))

    def redraw(info: SliceInfo) -> SliceInfo:
        old, place = Slice.load(toy.path(info.hash)), (info.layer, info.first_expert)
        gate_up, down = (gaussian_bytes(rng, *matrices.shape) for matrices in (old.gate_up, old.down))
        scales = old.gate_up_scales * np.float32(old.gate_up[0, :64].std() / gate_up[0, :64].std())
        data = encode_slice(*place, gate_up, scales, down, old.down_scales, old.sigmoid, **recipe)
        return writer.add_slice(data, *place, info.experts)

    slices = [list(map(redraw, layer)) for layer in toy.manifest.slices]
    return writer.finish(msgspec.structs.replace(toy.manifest, slices=slices, arithmetic=2 if recipe else 1))


async def run(folder: Path, is_compact: bool, seed: int, seconds: float) -> None:
    toy = make_toy(folder / "toy", seed=seed, **WIDE | {"experts": 16})
    model = with_gaussian_weights(toy, folder / "model", {"rounded": True} if is_compact else {})
    core, (own_core, *others) = split_cores()
    async with coordinator_of(model, folder, core) as coordinator:
        move(processes_of(coordinator)["dispatch"], own_core)
        place = folder / "model", coordinator.url, coordinator.settings.ca_file
        spawn = multiprocessing.get_context("spawn")
        with contextlib.ExitStack() as stack:
            for at, other in enumerate(others):
                devices = spawn.Process(target=run_devices, args=(*place, FLEET[at :: len(others)], other))
                devices.start()
                stack.callback(devices.kill)
            bundles = await asyncio.to_thread(make_bundles, model, PROMPT_ROWS)
            await wait_until_settled(coordinator, len(FLEET))
            await asyncio.sleep(PROBING_S)
            load = CheckedLoad(coordinator, model)
            async with load.running(bundles, Priority.PROMPT, PROMPTS_IN_FLIGHT):
                meter = Meter(coordinator, seconds)
                await meter.measure("prompts", lambda: PROMPT_ROWS * load.checked, ["dispatch"])
            load.close()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--compact", action="store_true")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--seconds", type=float, default=15)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        uvloop.run(run(Path(scratch), options.compact, options.seed, options.seconds))
