"""The secret check keys of the slices that this dispatcher judges."""

from collections.abc import Callable, Sequence
from functools import cache
from typing import NamedTuple

from shoal.model.experts.proof import Checker, SliceKeys, key_shape

MAX_SLICES = 4096


class Loaded(NamedTuple):
    checker: Checker
    keys: SliceKeys
    stored: bytes


class Keyring:
    def __init__(
        self, secret: bytes, read: Callable[[str], bytes | None], earlier: Sequence["Keyring"] = ()
    ) -> None:
        """`earlier` are under replaced secrets. They serve only claims whose tickets are as old."""
        self._read, self._earlier = read, earlier
        self._loaded: dict[str, Loaded] = {}
        self.checker = cache(lambda hidden, intermediate: Checker(secret, hidden, intermediate))

    def get(self, slice_hash: str) -> Loaded | None:
        if slice_hash not in self._loaded and (stored := self._read(slice_hash)) is not None:
            if len(self._loaded) >= MAX_SLICES:
                self.forget()
            checker = self.checker(*key_shape(stored))
            self._loaded[slice_hash] = Loaded(checker, checker.load_keys(stored), stored)
        return self._loaded.get(slice_hash)

    def for_claim(
        self, slice_hashes: Sequence[str], is_old: bool
    ) -> tuple[Checker, tuple[SliceKeys, ...]] | None:
        """A retired version's keys can't be made again under a new secret."""
        for keyring in (self, *self._earlier) if is_old else (self,):
            known = [entry for entry in map(keyring.get, slice_hashes) if entry]
            if known and len(known) == len(slice_hashes):
                return known[0].checker, tuple(each.keys for each in known)
        return None

    def forget(self) -> None:
        self._loaded.clear()
