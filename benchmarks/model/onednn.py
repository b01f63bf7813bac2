"""oneDNN, through PyTorch, on the six large matrices of a layer of DeepSeek-V3's trunk.

    OMP_PROC_BIND=true THP_MEM_ALLOC_ENABLE=1 ONEDNN_CACHE_CONTEXT_UNSAFE=1 \
        OMP_NUM_THREADS=8 taskset -c 0-7 python -m benchmarks.model.onednn

It multiplies bytes, so a row of 16 bits counts as two. Joining them is not timed, nor is the rest of the
layer: these matrices are 81% of what deepseek_trunk.py times at a context of 200.
"""

import timeit
from functools import partial
from statistics import median

import torch

MATRICES = [(2112, 7168), (24576, 1536), (7168, 16384), (256, 7168), (4096, 7168), (7168, 2048)]
ROWS, ROUNDS = 32, 40


def prepare_product(outputs: int, inputs: int) -> partial:
    rows = torch.randint(0, 256, (2 * ROWS, inputs), dtype=torch.uint8)
    weights = torch.randint(-127, 128, (outputs, inputs), dtype=torch.int8)
    packed = torch.ops.onednn.qlinear_prepack(weights, list(rows.shape))
    operands = rows, 1.0, 0, packed, torch.ones(outputs), torch.zeros(outputs, dtype=torch.long), None
    return partial(torch.ops.onednn.qlinear_pointwise, *operands, 1.0, 0, torch.float32, "none", [], "")


def main() -> None:
    products = [prepare_product(*size) for size in MATRICES]
    times = timeit.repeat(lambda: [product() for product in products], number=1, repeat=ROUNDS)
    print(f"oneDNN, {ROWS} rows on {torch.get_num_threads()} threads: {median(times) * 1e3:.2f} ms")


if __name__ == "__main__":
    main()
