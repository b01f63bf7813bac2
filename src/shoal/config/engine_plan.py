"""How a coordinator shares out its engines' cores and memory, which depends on the model.

A narrow trunk costs a row less than Python does, so many engines run it, each on one thread. A wide one
goes to the first engine alone, with nearly all the cores: the machine then holds one copy of the weights,
and all its chats can share each reading of them. The other engines stay idle, and out of the map.
"""

from collections.abc import Mapping, Set
from typing import NamedTuple

from shoal.config.settings import Settings
from shoal.model.format import Manifest

WIDE_LAYER_BYTES = 1 << 27  # DeepSeek-V3's have 233 MB, and Granite's 3.
OTHERS_SHARE = 1 / 8  # Of the cores, beside a wide trunk. It is mostly the dispatchers'.


class EnginePlan(NamedTuple):
    engines: int
    threads: int  # Of each.
    kv_cache_bytes: int  # Likewise.


def has_wide_trunk(manifest: Manifest) -> bool:
    return manifest.layers[-1].size_bytes >= WIDE_LAYER_BYTES


def runs_wide_trunk(ready: Mapping[str, Manifest | None], in_use: Set[str]) -> bool:
    """A version that is only staged or rolling out takes no engine from the one that serves."""
    manifests = (ready.get(version) for version in in_use or ready)
    return any(has_wide_trunk(manifest) for manifest in manifests if manifest)


def plan_engines(settings: Settings, is_wide: bool) -> EnginePlan:
    """What the operator has set stays as it is, except that a GPU has one owner."""
    engines, threads, kv_cache_bytes = (
        settings.count("engine"),
        settings.engine_threads,
        settings.kv_cache_bytes,
    )
    if not settings.gpu_trunk and (not is_wide or settings.engines):
        return EnginePlan(engines, threads, kv_cache_bytes)
    return EnginePlan(
        min(engines, 1),
        threads if threads > 1 else settings.cores - int(OTHERS_SHARE * settings.cores),
        kv_cache_bytes if settings.kv_cache_gb else engines * kv_cache_bytes,
    )
