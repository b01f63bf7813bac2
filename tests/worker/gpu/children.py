"""Changes what the GPU's process runs, to give it the limits and faults of a real GPU."""

import sys

from shoal.worker import gpu_process

PROGRAM = """
import os, pathlib, wgpu
from wgpu.backends.wgpu_native import GPUDevice, GPUQueue
from shoal.model.experts import webgpu
from shoal.worker import gpu_child
{}
gpu_child.main()
"""

SMALL_MEMORY = """
create, live = GPUDevice.create_buffer, {{}}
def create_buffer(self, size, usage):
    if sum(live.values()) + size > {}:
        raise wgpu.GPUOutOfMemoryError("out of memory")
    buffer = create(self, size=size, usage=usage)
    live[buffer], buffer.destroy = size, lambda: live.pop(buffer)
    return buffer
GPUDevice.create_buffer = create_buffer
"""


def change_child(monkeypatch, code):
    monkeypatch.setattr(gpu_process, "COMMAND", [sys.executable, "-c", PROGRAM.format(code)])
