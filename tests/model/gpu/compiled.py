"""Compiles DeepSeek-V3's kernels for Hopper without a GPU, and prints what each uses, as JSON.

It needs a process of its own, since Triton chooses between compiler and interpreter when it is imported.
"""

import json
import re
from unittest.mock import Mock

import msgspec
import numpy as np
import torch
import triton
import triton.language as tl
from triton.backends.compiler import GPUTarget

from shoal.model.toy_trunk import DEEPSEEK_V3
from shoal.model.trunk.arena import STAGES_AT_END
from shoal.model.trunk.gpu.device import Device
from shoal.model.trunk.gpu.pages import PageCopies
from shoal.model.trunk.gpu.program import Program
from shoal.model.trunk.gpu.shapes import BATCH_SIZES
from shoal.model.trunk.weights import PANEL, Linear, Weights, build_draft_layer, build_ends, build_layer


class Unwritten:
    """Weights whose memory is never touched."""

    def floats(self, name, *size):
        return np.empty(size, np.float32)

    def linear(self, name, outputs, inputs):
        panels = np.empty((outputs // PANEL, inputs // 2, PANEL, 2), np.int8)
        return Linear(panels, self.floats(name, outputs), self.floats(name, outputs))


class Compiler(Device):
    name = "meta"

    def __init__(self):
        self.kernels = {}

    def upload(self, array):
        return self.zeros(getattr(torch, array.dtype.name), *array.shape)

    def launch(self, kernel, grid, *tensors, **constants):
        """Through the product's own launch, so that its options are the ones that count."""

        def compile_only(*arguments, **options):
            compiled = kernel.warmup(*arguments, grid=grid, **options)
            self.kernels[compiled.hash] = compiled

        super().launch({grid: compile_only}, grid, *tensors, **constants)


@triton.jit
def careless(x):
    a, b = tl.load(x), tl.load(x + 1)
    tl.store(x, tl.sqrt(a * b + a) / b)


def describe(compiled) -> dict:
    names = set(re.findall(r"(?<![\w.%$])[a-z]\w*(?:\.[\w:]+)+", compiled.asm["ptx"]))
    floats = [name for name in names if re.search(r"\.(b?f16|t?f32|f64)", name)]
    return {"name": compiled.name, "floats": sorted(floats), "shared_bytes": compiled.metadata.shared}


def compile_all(shape) -> list:
    driver = Mock(get_current_device=lambda: 0, get_current_target=lambda: GPUTarget("cuda", 90, 32))
    triton.runtime.driver.set_active(driver)
    shape, compiler = msgspec.structs.replace(shape, layers=2, dense_layers=1, draft_layers=1), Compiler()
    layers = [build_layer(Unwritten(), shape, index) for index in range(shape.depth)]
    weights, module = (
        Weights(shape, layers, build_ends(Unwritten(), shape)),
        build_draft_layer(Unwritten(), shape),
    )
    program = Program(compiler, weights, module, PageCopies(compiler, shape, 1))
    for rows in BATCH_SIZES:
        for stage in range(-STAGES_AT_END, shape.layers):
            program.compute(stage, rows)
    return [*compiler.kernels.values(), careless.warmup(torch.float32, grid=(1,))]


if __name__ == "__main__":
    print(json.dumps(list(map(describe, compile_all(DEEPSEEK_V3)))))
