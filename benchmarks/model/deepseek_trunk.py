"""A layer of DeepSeek-V3's trunk, with random weights, against a roofline measured between its batches.

    taskset -c 0-7 python -m benchmarks.model.deepseek_trunk [--rows N]... [--context N]...

It uses every core that it may. The peaks need `cc`, and AVX2 or AVX-512 with VNNI.
AMX is held against the latter's peak. The runs are in journal/cpu-trunk.md.
"""

import ctypes
import itertools
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from statistics import mean, median

import click
import msgspec
import numpy as np

from shoal.model.format import FolderWriter
from shoal.model.toy_trunk import DEEPSEEK_V3
from shoal.model.trunk.check import random_weights
from shoal.model.trunk.kv_cache import PAGE_TOKENS, KVCache
from shoal.model.trunk.native import BEST_BUILD, NativeTrunk
from shoal.model.trunk.noise import float_noise, noise
from shoal.model.trunk.weights import encode_weights, load_layer
from shoal.system.cores import usable_cores

SHAPE = msgspec.structs.replace(DEEPSEEK_V3, layers=5, dense_layers=0, context=16_384, vocab=16)
LAYER_BYTES = 232_980_480
POSITION_PRODUCTS = 128 * (576 + 1.5 * 512)  # A weight of attention has 22 bits, so it counts as 1.5.
CHATS, ROUNDS, BATCHES = 256, 7, 8
TARGET_ROWS, TARGET_SHARE = 32, 0.7
PEAK_FLAGS = {"amx": "-mavx512vnni", "avx512": "-mavx512vnni", "avx2": "-mavx2"}


class Peaks:
    def __init__(self, build: str, threads: int, folder: Path) -> None:
        source, built = Path(__file__).with_name("peak.c"), folder / "peak.so"
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", PEAK_FLAGS[build], source, "-o", built], check=True)
        self._library, self._pool = ctypes.CDLL(str(built)), ThreadPoolExecutor(threads)
        self._memory = noise("memory", threads, 4 * LAYER_BYTES // threads)

    def products_per_s(self) -> float:
        return self._rate(self._library.multiply, 10_000_000)

    def bytes_per_s(self) -> float:
        return self._rate(self._library.read_through, self._memory.shape[1])

    def _rate(self, function, count: int) -> float:
        """Each thread times itself, so waking them does not lower the peak."""
        function.argtypes, function.restype = [ctypes.c_void_p, ctypes.c_long], ctypes.c_long

        def own_rate(memory) -> float:
            began = time.perf_counter()
            return function(memory.ctypes.data, count) / (time.perf_counter() - began)

        return sum(self._pool.map(own_rate, self._memory))


def load_trunk(build: str, threads: int, folder: Path) -> NativeTrunk:
    """As an engine does. Each layer has its own memory, so a batch finds no weights in the CPU's cache."""
    weights, writer = random_weights("wide", msgspec.structs.replace(SHAPE, layers=1)), FolderWriter(folder)
    path = writer.path(writer.add(encode_weights(weights.layers[0])).hash)
    layers = [load_layer(path, SHAPE, index) for index in range(SHAPE.layers)]
    return NativeTrunk(weights._replace(architecture=SHAPE, layers=layers), build, threads)


def make_chats(trunk: NativeTrunk, context: int) -> list[tuple]:
    """Their contexts are from a half to one and a half times the mean. All pages are copies of one."""
    first, prompt = KVCache(SHAPE, PAGE_TOKENS), float_noise("prompt", PAGE_TOKENS, SHAPE.hidden)
    for layer in range(SHAPE.layers):
        trunk.advance([(first, prompt, 0, layer, bytes(prompt.nbytes) if layer else None)])
    chats = []
    for position in np.random.default_rng(context).integers(context // 2, context * 3 // 2 + 1, CHATS):
        cache = KVCache(SHAPE)
        cache.pages = [first.pages[0].copy() for _ in range(position // PAGE_TOKENS + 1)]
        chats.append((cache, float_noise(str(len(chats)), 1, SHAPE.hidden), int(position)))
    return chats


def measure(trunk: NativeTrunk, peaks: Peaks, chats: list[tuple], rows: int) -> tuple[float, str]:
    """Returns the median round's share of the roofline, and a line about it."""
    turns, layers = itertools.cycle(chats), itertools.cycle(range(1, SHAPE.layers))
    expert_output, rounds = bytes(4 * SHAPE.hidden), []
    for _ in range(ROUNDS):
        batches = [
            [(*chat, layer, expert_output) for chat in itertools.islice(turns, rows)]
            for layer in itertools.islice(layers, BATCHES)
        ]
        bytes_per_s, products_per_s = peaks.bytes_per_s(), peaks.products_per_s()
        began = time.perf_counter()
        for steps in batches:
            trunk.advance(steps)
        took_s = (time.perf_counter() - began) / BATCHES
        positions = mean(sum(step[2] + 1 for step in steps) for steps in batches)
        products = rows * LAYER_BYTES + positions * POSITION_PRODUCTS
        floor_s = max(products / products_per_s, LAYER_BYTES / bytes_per_s)
        rounds.append((floor_s / took_s, took_s, products_per_s, bytes_per_s))
    share, took_s, products_per_s, bytes_per_s = map(median, zip(*rounds, strict=True))
    limits = f"{products_per_s / 1e9:.0f} G products/s, {bytes_per_s / 1e9:.0f} GB/s"
    return share, f"{took_s * 1e3:.2f} ms, {share:.0%} of the roofline ({limits})"


@click.command()
@click.option("--rows", "batch_sizes", multiple=True, default=[1, 8, TARGET_ROWS])
@click.option("--context", "contexts", multiple=True, default=[200, 1300])
@click.option("--build", default=BEST_BUILD)
def main(batch_sizes: list[int], contexts: list[int], build: str) -> None:
    if build not in PEAK_FLAGS:
        raise click.ClickException("the peaks need AVX2, or AVX-512 with VNNI")
    with tempfile.TemporaryDirectory() as folder:
        trunk = load_trunk(build, usable_cores(), Path(folder))
        peaks = Peaks(build, usable_cores(), Path(folder))
    is_missed = False
    for context in contexts:
        chats = make_chats(trunk, context)
        for rows in batch_sizes:
            share, line = measure(trunk, peaks, chats, rows)
            print(f"{rows} rows at {context}: {line}")
            is_missed |= rows == TARGET_ROWS and share < TARGET_SHARE
    sys.exit(is_missed)


if __name__ == "__main__":
    main()
