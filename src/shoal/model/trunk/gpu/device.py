"""All that differs between a GPU and Triton's interpreter."""

from collections.abc import Callable, Hashable
from typing import Any, cast

import torch
import triton
from numpy.typing import NDArray

from shoal.errors import BadInput

LANES = 2  # So many batches may be in flight. The GPU takes them one after the other.
# Else the compiler would fuse multiplications with additions, and flush subnormals to zero.
EXACT_OPTIONS = {"enable_fp_fusion": False, "enable_reflect_ftz": False}


class Device:
    """The interpreter's, whose memory is the host's."""

    name = "cpu"

    def zeros(self, dtype: torch.dtype, *size: int) -> torch.Tensor:
        return torch.zeros(size, dtype=dtype, device=self.name)

    def upload(self, array: NDArray[Any]) -> torch.Tensor:
        return torch.tensor(array, device=self.name)

    def launch(
        self, kernel: Any, grid: tuple[int, ...], *tensors: torch.Tensor | None, **constants: object
    ) -> None:
        kernel[grid](*tensors, **constants, **EXACT_OPTIONS)

    def start(self, key: Hashable, work: Callable[[], object]) -> Callable[[], None]:
        """Returns what waits for it. All work under one key must make the same copies and launches."""
        work()
        return lambda: None


class Gpu(Device):
    name = "cuda"

    def __init__(self) -> None:
        if not torch.cuda.is_available():
            raise BadInput("the GPU trunk needs an NVIDIA GPU, and PyTorch finds none")
        self._graphs: dict[Hashable, torch.cuda.CUDAGraph] = {}

    def start(self, key: Hashable, work: Callable[[], object]) -> Callable[[], None]:
        if key in self._graphs:
            self._graphs[key].replay()
        else:
            work()  # This compiles and loads the kernels, which a capture may not.
            graph = torch.cuda.CUDAGraph()
            with torch.cuda.stream(torch.cuda.Stream()):
                graph.capture_begin(capture_error_mode="thread_local")
                work()
                graph.capture_end()
            self._graphs[key] = graph
        done = torch.cuda.Event(blocking=True)
        done.record()
        return cast(Callable[[], None], done.synchronize)


def open_device() -> Device:
    return Device() if triton.knobs.runtime.interpret else Gpu()


class Staged:
    """An array on the GPU, with a twin in the host's pinned memory for each lane."""

    def __init__(self, device: Device, dtype: torch.dtype, *size: int) -> None:
        self.gpu = device.zeros(dtype, *size)
        self._pinned = torch.zeros((LANES, *size), dtype=dtype, pin_memory=self.gpu.is_cuda)
        self.host: list[NDArray[Any]] = list(self._pinned.numpy())

    def send(self, lane: int, count: int | None = None) -> None:
        self.gpu[:count].copy_(self._pinned[lane, :count], non_blocking=True)

    def fetch(self, lane: int, count: int) -> None:
        self._pinned[lane, :count].copy_(self.gpu[:count], non_blocking=True)
