from collections.abc import Sequence
from typing import Any

from numpy.typing import NDArray

from shoal.model.arithmetic import Floats
from shoal.model.trunk.spec import Last, Step

def supported_builds() -> dict[str, int]: ...
def bind(
    numbers: dict[str, Any],
    layers: tuple[dict[str, NDArray[Any]], ...],
    ends: dict[str, NDArray[Any]],
    threads: int,
    /,
) -> object: ...
def advance(build: int, trunk: object, steps: Sequence[Step], /) -> list[bytes]: ...
def run_orders(
    build: int,
    trunk: object,
    embedding: memoryview,
    arenas: dict[int, tuple[memoryview, ...]],
    orders: bytes,
    /,
) -> int: ...
def copy_rows(
    views: dict[int, memoryview],
    arenas: NDArray[Any],
    indexes: NDArray[Any],
    rows: NDArray[Any],
    unit: int,
    step: int,
    writes: bool,
    /,
) -> None: ...
def logits(build: int, trunk: object, lasts: Sequence[Last], /) -> bytearray: ...
def sample(
    build: int, exp: Floats, logits_row: Floats, seed: int, position: int, temperature: float, top_p: float, /
) -> int: ...
