"""Where a version's trunk runs.

A narrow trunk costs a row less than Python does, so each engine runs its own. A wide one runs in the trunk's
process: the machine then holds one copy of the weights, and all its chats share each reading of them.
"""

import logging

from shoal.config.settings import Settings
from shoal.errors import BadInput
from shoal.model.format import Manifest
from shoal.model.trunk.gpu.shapes import check_shape

log = logging.getLogger(__name__)

WIDE_LAYER_BYTES = 1 << 27  # DeepSeek-V3's have 233 MB, and Granite's 3.
OTHERS_SHARE = 1 / 8  # Of the cores, beside a wide trunk. It is mostly the dispatchers'.


def is_shared(settings: Settings, manifest: Manifest) -> bool:
    is_wide = manifest.layers[-1].size_bytes >= WIDE_LAYER_BYTES
    return is_wide or settings.shared_trunk or is_on_gpu(settings, manifest)


def is_on_gpu(settings: Settings, manifest: Manifest) -> bool:
    try:
        if settings.gpu_trunk:
            check_shape(manifest.architecture)
    except BadInput as refusal:  # Were the trunk to stop, a publish could end the version that is serving.
        log.warning("%s runs on the CPU, since %s", manifest.name, refusal)
        return False
    return settings.gpu_trunk


def shared_threads(settings: Settings) -> int:
    if settings.engine_threads > 1:
        return settings.engine_threads
    return settings.cores - int(OTHERS_SHARE * settings.cores)
