"""The secret check keys of the slices that this dispatcher judges."""

from collections.abc import Callable
from functools import cache

from shoal.model.experts.proof import Checker, SliceKeys, key_shape

MAX_SLICES = 4096


class Keyring:
    def __init__(self, secret: bytes, read: Callable[[str], bytes | None]) -> None:
        self._read = read
        self._loaded: dict[str, tuple[Checker, SliceKeys]] = {}
        self.checker = cache(lambda hidden, intermediate: Checker(secret, hidden, intermediate))

    def get(self, slice_hash: str) -> tuple[Checker, SliceKeys] | None:
        if slice_hash not in self._loaded and (stored := self._read(slice_hash)) is not None:
            if len(self._loaded) >= MAX_SLICES:
                self.forget()
            checker = self.checker(*key_shape(stored))
            self._loaded[slice_hash] = checker, checker.load_keys(stored)
        return self._loaded.get(slice_hash)

    def forget(self) -> None:
        self._loaded.clear()
