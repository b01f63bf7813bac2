"""Which models the kernels take. This needs neither Triton nor PyTorch."""

from shoal.errors import BadInput
from shoal.model.format import Architecture
from shoal.model.trunk.kv_cache import PAGE_TOKENS, layer_caches

# A weight of attention, up to 2^22, is three digits from -102 to 101 in this base. In base 256, a digit's
# products with the latents would overflow 32 bits before the end of DeepSeek-V3's context.
WEIGHT_BASE = 204
MAX_CONTEXT = (2**31 - 1) // (128 * WEIGHT_BASE // 2)

BATCH_SIZES = 16, 32, 64, 128, 192, 256  # Rows are filled up to one of these, so a layer has few graphs.
MIN_ROWS, MAX_ROWS = BATCH_SIZES[0], BATCH_SIZES[-1]

_BLOCK_WIDTHS = 32, 64, 128, 256, 512


def pages_that_fit(shape: Architecture, size_bytes: int) -> int:
    """There is always room for one whole context. Beside its keys, a position has two scales and two sums."""
    page_bytes = PAGE_TOKENS * sum(cache.key_width + 16 for cache in layer_caches(shape))
    return max(size_bytes // page_bytes, -(-shape.context // PAGE_TOKENS))


def check_shape(shape: Architecture) -> None:
    """Raises BadInput, with the names of all that does not fit."""
    needs = {
        "latent attention": bool(shape.latent),
        "attention that is not sparse": not shape.indexer,
        "a sigmoid_router": bool(shape.sigmoid_router),
        f"a context of at most {MAX_CONTEXT}": shape.context <= MAX_CONTEXT,
    }
    if latent := shape.latent:
        needs["a query_rank"] = latent.query_rank > 0
        for name, width in {"rank": latent.rank, "head_dim": shape.head_dim}.items():
            needs[f"a {name} that is a power of two from 32 to 512"] = width in _BLOCK_WIDTHS
        inputs = {
            "hidden": shape.hidden,
            "dense_intermediate": shape.dense_intermediate,
            "shared_intermediate": shape.shared_intermediate,
            "query_rank": latent.query_rank,
            "key_dim": latent.key_dim,
            "heads times value_dim": shape.heads * latent.value_dim,
        }
        needs |= {f"{name} in multiples of 32": width % 32 == 0 for name, width in inputs.items()}
    if unmet := [need for need, is_met in needs.items() if not is_met]:
        raise BadInput(f"the GPU trunk can't run this model: it needs {', '.join(unmet)}")
