"""The CPU time of DeepSeek-V3's trunk on one core, with random weights: a layer with experts, and the head.

    python -m benchmarks.model.deepseek_trunk

Three runs at position 1,000, on a busy AMD EPYC VM: a layer takes a lone row 13 to 19 ms, and a row of 32
takes 3.0 to 3.2. The head takes 36 to 55 ms, and 5.8 to 5.9.
"""

import statistics
import time

import msgspec

from benchmarks.model.deepseek_checkpoint import CONFIG
from shoal.model.importing.config import read_config
from shoal.model.trunk.check import random_weights
from shoal.model.trunk.forward import fastest_kernels
from shoal.model.trunk.kv_cache import KVCache
from shoal.model.trunk.noise import float_noise

CONTEXT = 1000
ROUNDS = 7


def milliseconds(run, items) -> float:
    times = []
    for _ in range(ROUNDS):
        start = time.process_time()
        run(items)
        times.append(time.process_time() - start)
    return statistics.median(times) * 1e3 / len(items)


def main() -> None:
    shape = msgspec.structs.replace(read_config(CONFIG).architecture, layers=1, dense_layers=0, context=1024)
    trunk, prompt = fastest_kernels(random_weights("wide", shape)), KVCache(shape, CONTEXT + 1)
    trunk.advance([(prompt, float_noise("prompt", CONTEXT, shape.hidden), 0, 0, None)])
    for chats in (1, 32):
        steps = []
        for chat in range(chats):
            cache = KVCache(shape)
            cache.pages = [page.copy() for page in prompt.pages]
            steps.append((cache, float_noise(str(chat), 1, shape.hidden), CONTEXT, 0, None))
        lasts = [(hidden, bytes(hidden.nbytes)) for _, hidden, *_ in steps]
        layer, head = milliseconds(trunk.advance, steps), milliseconds(trunk.logits, lasts)
        print(f"a row of {chats}, at position {CONTEXT}: {layer:.1f} ms a layer, {head:.1f} ms for the head")


if __name__ == "__main__":
    main()
