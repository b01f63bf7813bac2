"""The GPU trunk's peer: a layer's work in plain PyTorch, in bfloat16. It is for timing alone.

It is spared RoPE, the router's groups, pages and the copies to the host. It has no fused attention.
"""

from collections.abc import Callable

import torch
from torch.nn.functional import linear, rms_norm, silu

from shoal.model.format import Architecture


def bfloat16_layer(shape: Architecture, rows: int, context: int, device: str) -> Callable[[], object]:
    def random(*size: int) -> torch.Tensor:
        return torch.randn(size, dtype=torch.bfloat16, device=device) * size[-1] ** -0.5

    def norm(x: torch.Tensor) -> torch.Tensor:
        return rms_norm(x, x.shape[-1:])

    latent, heads, rope, width = shape.latent, shape.heads, shape.head_dim, shape.hidden
    hidden, cache = random(rows, width), random(rows, context // 8 * 8, latent.rank + rope)  # Aligned.
    compress = random(latent.query_rank + latent.rank + rope, width)
    queries = random(heads * (latent.key_dim + rope), latent.query_rank)
    keys, values = random(heads, latent.key_dim, latent.rank), random(heads, latent.rank, latent.value_dim)
    output, router = random(width, heads * latent.value_dim), random(shape.experts, width)
    gate_up, down = random(2 * shape.shared_intermediate, width), random(width, shape.shared_intermediate)

    def layer() -> object:
        query, new, key = linear(norm(hidden), compress).split([latent.query_rank, latent.rank, rope], 1)
        cache[:, -1] = torch.cat([norm(new), key], 1)
        plain, turned = linear(norm(query), queries).view(rows, heads, -1).split([latent.key_dim, rope], 2)
        asked = torch.cat([(plain.transpose(0, 1) @ keys).transpose(0, 1), turned], 2)
        attended = (asked @ cache.mT).softmax(2) @ cache[..., : latent.rank]
        state = hidden + linear((attended.transpose(0, 1) @ values).transpose(0, 1).flatten(1), output)
        x = norm(state)
        gate, up = linear(x, gate_up).chunk(2, 1)
        return state + linear(silu(gate) * up, down), linear(x, router).sigmoid().topk(shape.top_k)

    return layer
