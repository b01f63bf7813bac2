"""The GPU's weights and working memory, and the launches that make a layer, in the order of spec.py.

Sizes of blocks and counts of warps are guesses for Hopper. They can change no bit.
"""

import math
from functools import partial
from typing import Any, Literal, NamedTuple

import torch
from numpy.typing import NDArray
from torch import Tensor, float32, int8, int32, int64
from triton import cdiv, next_power_of_2

from shoal.model.format import Architecture
from shoal.model.trunk.arena import DRAFT_HEAD, FOLLOW_ITSELF, FOLLOW_MODEL, HEAD
from shoal.model.trunk.attention import LATENT_NORM_EPSILON, attention_factor
from shoal.model.trunk.gpu import attention, kernels
from shoal.model.trunk.gpu.device import Device, Staged
from shoal.model.trunk.gpu.pages import PageCopies
from shoal.model.trunk.gpu.shapes import BATCH_SIZES, MAX_ROWS, MIN_ROWS
from shoal.model.trunk.kv_cache import PAGE_TOKENS
from shoal.model.trunk.softmax import EXP
from shoal.model.trunk.spec import depths_of
from shoal.model.trunk.weights import DraftLayer, Weights, named_tensors

KNOWN_ROOM = 2 * MAX_ROWS  # In the table, for known rows.
MAX_PAGES = 2**14  # That a batch's other rows see, added up. DeepSeek-V3's scores and weights take 940 MB.

Tensors = dict[str, Tensor]  # By their names in the model's files.


class Quantized(NamedTuple):
    values: Tensor
    scales: Tensor


class Returned(NamedTuple):
    """A vector of 8 bits for each row, which goes back to the host."""

    values: Staged
    scales: Staged

    @property
    def gpu(self) -> Quantized:
        return Quantized(self.values.gpu, self.scales.gpu)


class Program:
    """It allocates everything at the start, so graphs stay valid."""

    def __init__(self, device: Device, weights: Weights, module: DraftLayer | None, pool: PageCopies) -> None:
        shape = weights.architecture
        assert shape.latent and shape.sigmoid_router
        self._shape, self._latent, self._router = shape, shape.latent, shape.sigmoid_router
        self._launch, self._pool = device.launch, pool
        self._layers = [_upload(device, named_tensors(layer)) for layer in weights.layers]
        self._layers += [_upload(device, named_tensors(module))] if module else []
        ends = named_tensors(weights.ends) | {"exp": EXP}
        del ends["embedding"]
        self._ends = _upload(device, ends)
        self.max_pages = min(MAX_PAGES, MAX_ROWS * cdiv(shape.context, PAGE_TOKENS))

        def staged(dtype: torch.dtype, *size: int) -> Staged:
            return Staged(device, dtype, MAX_ROWS, *size)

        def returned(width: int) -> Returned:
            return Returned(staged(int8, width), staged(float32))

        def scratch(dtype: torch.dtype, width: int) -> Tensor:
            return device.zeros(dtype, MAX_ROWS * width)

        self.positions, self.starts = staged(int32), staged(int32)
        self.count, self.table = (
            Staged(device, int32, 1),
            Staged(device, int32, self.max_pages + KNOWN_ROOM + 1),
        )
        self.sources, self.targets = staged(int64), staged(int64)  # The addresses of the rows' states.
        self.spare, self.checksums = device.zeros(float32, shape.hidden), staged(int64)
        self.embedded = staged(float32, shape.hidden)
        self.hidden, self.expert_output = staged(float32, shape.hidden), staged(float32, shape.hidden)
        self.entries = [(returned(shape.latent.rank), returned(shape.head_dim)) for _ in depths_of(shape, 0)]
        self.routed, self.logits = returned(shape.hidden), staged(float32, shape.vocab)
        self.picks, self.gates = staged(int32, shape.top_k), staged(float32, shape.top_k)

        sizes = [each.shape for layer in self._layers for each in layer.values() if each.dtype == int8]
        outputs, inputs = map(max, zip(*sizes, strict=True))
        self._outputs = scratch(float32, outputs)
        self._inputs = Quantized(scratch(int8, 2 * max(inputs, outputs)), scratch(float32, shape.heads))
        self._turned = Quantized(
            scratch(int8, 2 * shape.heads * shape.head_dim), scratch(float32, shape.heads)
        )
        self._scores = (
            device.zeros(float32, len(self.table.gpu), shape.heads, PAGE_TOKENS),
            scratch(float32, shape.heads * attention.SPLITS.value),
            scratch(float32, attention.SPLITS.value),
        )
        self._weighed = (
            device.zeros(int8, len(self.table.gpu), 3, shape.heads, PAGE_TOKENS),
            scratch(int64, shape.heads * attention.SPLITS.value),
        )

    def step(self, stage: int, rows: int, lane: int) -> None:
        """From a lane's arrays, through the GPU, and back."""
        sent = [self.count, self.positions, self.starts, self.sources, self.targets]
        sent += [self.hidden] * (stage in (0, DRAFT_HEAD, FOLLOW_ITSELF)) + [self.expert_output] * bool(stage)
        for each in sent + [self.embedded] * (stage in (FOLLOW_MODEL, FOLLOW_ITSELF)):
            each.send(lane, rows)
        self.table.send(lane)
        for result in self.compute(stage, rows):
            result.fetch(lane, rows)

    def compute(self, stage: int, rows: int) -> list[Staged]:
        """Returns where the results are."""
        shape, hidden, is_modules_own = self._shape, self.hidden.gpu, stage in (DRAFT_HEAD, FOLLOW_ITSELF)
        if stage and not is_modules_own:
            self._by_row(kernels.recall, rows, self.sources.gpu, hidden)
        if stage:
            before = shape.dense_layers + stage - 1 if stage > 0 else shape.depth - 1 + is_modules_own
            tensors = hidden, self.expert_output.gpu, self._layers[before]["experts_scale"]
            grid = (rows * shape.hidden // (block := 32 * MIN_ROWS),)
            self._launch(kernels.add_experts, grid, *tensors, WIDTH=shape.hidden, BLOCK=block)
        last_norm = self._layers[-1]["head_norm"] if is_modules_own else self._ends["norm"]
        if stage in (HEAD, DRAFT_HEAD):
            self._normalize(rows, last_norm)
            self._project(rows, self._ends, "head", target=self.logits.gpu)
            return [self.logits]
        if stage < 0:
            self._join(rows, last_norm)
        results = [self.checksums, *self.routed, self.picks, self.gates] + [self.hidden] * (stage < 0)
        for depth, (latents, keys) in zip(depths_at(shape, stage), self.entries, strict=False):
            weights = self._layers[depth]
            self._attention(rows, depth, latents.gpu, keys.gpu)
            results += [*latents, *keys]
            self._normalize(rows, weights["experts_norm"])
            if depth >= shape.dense_layers:
                self._route(rows, weights)
            if width := shape.swiglu_width(depth):
                self._project(rows, weights, "gate_up")
                self._quantize(rows, self._outputs, width, "swiglu", self._ends["sigmoid"], stride=2 * width)
                self._project(rows, weights, "down", target=self.hidden.gpu, adds=True)
        self._by_row(kernels.keep, rows, self.targets.gpu, hidden, self.checksums.gpu)
        return results

    def _join(self, rows: int, last_norm: Tensor) -> None:
        """As multi_token.py's `Joiner`."""
        module, hidden = self._layers[-1], self.hidden.gpu
        self._by_row(kernels.normalize, rows, hidden, last_norm, EPSILON=self._shape.norm_epsilon)
        self._normalize(rows, module["state_norm"])
        self._project(rows, module, "from_state", target=hidden)
        self._normalize(rows, module["token_norm"], of=self.embedded)
        self._project(rows, module, "from_token", target=hidden, adds=True)

    def _by_row(self, kernel: Any, rows: int, *tensors: Tensor, **constants: float) -> None:
        width = self._shape.hidden
        self._launch(
            kernel, (rows,), *tensors, WIDTH=width, PADDED=next_power_of_2(width), num_warps=8, **constants
        )

    def _attention(self, rows: int, depth: int, latents: Quantized, keys: Quantized) -> None:
        weights, outputs, angles = self._layers[depth], self._outputs, self._ends["rope"]
        heads, rope, latent = self._shape.heads, self._shape.head_dim, self._latent
        self._normalize(rows, weights["attention_norm"])
        self._project(rows, weights, "compress")
        key_at = latent.query_rank + latent.rank
        part = partial(self._quantize, rows, stride=key_at + rope, epsilon=LATENT_NORM_EPSILON)
        part(outputs, latent.query_rank, "norm", weights["query_norm"])
        part(outputs[latent.query_rank :], latent.rank, "norm", weights["latent_norm"], bits=8, into=latents)
        part(outputs[key_at:], rope, "rope", angles, bits=8, into=keys)

        self._project(rows, weights, "queries")
        part = partial(self._quantize, rows, stride=latent.key_dim + rope, heads=heads)
        part(outputs, latent.key_dim, "identity")
        part(outputs[latent.key_dim :], rope, "rope", angles, into=self._turned)
        self._project(rows, weights, "keys", heads)
        self._quantize(rows, outputs, latent.rank, heads=heads)
        self._attend(rows, depth, latents, keys)
        self._quantize(rows, outputs, latent.rank, heads=heads)
        self._project(rows, weights, "values", heads)
        self._quantize(rows, outputs, heads * latent.value_dim, "identity")
        self._project(rows, weights, "output", target=self.hidden.gpu, adds=True)

    def _attend(self, rows: int, depth: int, *entries: Quantized) -> None:
        shape, pool, rank = self._shape, self._pool, self._latent.rank
        cache = [self.positions.gpu, self.starts.gpu, self.table.gpu, pool.keys[depth], pool.scales[depth]]
        launch, sums = partial(self._launch, RANK=rank, ROPE=shape.head_dim), pool.sums[depth]
        for part, new in enumerate(entries):
            sizes = {"PART": part, "WIDTH": new.values.shape[1], "ROWS": MIN_ROWS}
            launch(attention.remember, (rows // MIN_ROWS,), *cache, sums, *new, **sizes)
        cache = [self.count.gpu, *cache]
        block, values = math.gcd(shape.heads, 64), min(rank, 64)
        launch = partial(launch, HEADS=shape.heads, BLOCK=block, num_stages=2)
        factors = {"MOVED_FACTOR": shape.attention_scale, "TURNED_FACTOR": float(attention_factor(shape))}
        grid = shape.heads // block, attention.SPLITS.value, rows
        launch(attention.score, grid, *cache, sums, *self._inputs, *self._turned, *self._scores, **factors)
        *listed, keys, scales = cache
        tensors = *listed, scales, *self._scores, self._ends["exp"], *self._weighed
        self._launch(attention.weigh, grid, *tensors, HEADS=shape.heads, BLOCK=block)
        tensors = *listed, keys, self._scores[-1], *self._weighed, self._outputs
        launch(attention.attend, (shape.heads // block, rank // values, rows), *tensors, VALUES=values)

    def _route(self, rows: int, weights: Tensors) -> None:
        shape, groups = self._shape, self._router.groups
        self._normalize(rows, weights["experts_norm"], bits=8, into=self.routed.gpu)
        self._project(rows, weights, "router")
        self._launch(
            kernels.route,
            (rows,),
            self.count.gpu,
            *(self._outputs, self._ends["sigmoid"], weights["choice_bias"], self.picks.gpu, self.gates.gpu),
            GROUPS=groups,
            SIZE=shape.experts // groups,
            TOP_GROUPS=self._router.top_groups,
            TOP_K=shape.top_k,
            RENORMALIZES=shape.renormalize_gates,
            PADDED_GROUPS=next_power_of_2(groups),
            PADDED_SIZE=next_power_of_2(shape.experts // groups),
            PADDED_K=next_power_of_2(shape.top_k),
            num_warps=1,
        )

    def _normalize(
        self,
        rows: int,
        weight: Tensor,
        bits: int = 16,
        into: Quantized | None = None,
        of: Staged | None = None,
    ) -> None:
        width, epsilon = self._shape.hidden, self._shape.norm_epsilon
        self._quantize(
            rows, (of or self.hidden).gpu, width, "norm", weight, epsilon=epsilon, bits=bits, into=into
        )

    def _quantize(
        self,
        rows: int,
        source: Tensor,
        width: int,
        first: Literal["", "identity", "norm", "rope", "swiglu"] = "",
        table: Tensor | None = None,
        *,
        stride: int | None = None,
        heads: int = 1,
        epsilon: float = 0.0,
        bits: int = 16,
        into: Quantized | None = None,
    ) -> None:
        """By default, into the next projection's inputs."""
        padded = next_power_of_2(width)
        vectors = math.gcd(MIN_ROWS * heads, cdiv(2048, padded))
        self._launch(
            kernels.quantize,
            (rows * heads // vectors,),
            *(source, *(into or self._inputs), table, self.positions.gpu),
            FIRST=first,
            EPSILON=epsilon,
            BITS=bits,
            HEADS=heads,
            STRIDE=stride or width,
            WIDTH=width,
            PADDED=padded,
            VECTORS=vectors,
            num_warps=min(vectors * padded // 256, 32),
        )

    def _project(
        self,
        rows: int,
        weights: Tensors,
        name: str,
        heads: int = 1,
        target: Tensor | None = None,
        adds: bool = False,
    ) -> None:
        linear = [weights[f"{name}.{part}"] for part in ("rows", "sums", "scales", "bias")]
        outputs, inputs = len(linear[0]) // heads, linear[0].shape[1]
        tile, lines = math.gcd(rows, 64), 64
        self._launch(
            kernels.project,
            (rows // tile, cdiv(outputs, lines), heads),
            *(*self._inputs, *linear, self._outputs if target is None else target),
            ADDS=adds,
            HEADS=heads,
            INPUTS=inputs,
            OUTPUTS=outputs,
            ROWS=tile,
            LINES=lines,
            TERMS=math.gcd(inputs, 128),
            num_stages=4,
        )


def depths_at(shape: Architecture, stage: int) -> range:
    """Which layers' KV a stage writes."""
    if stage >= 0:
        return depths_of(shape, stage)
    return range(shape.depth, shape.depth + (stage in (FOLLOW_MODEL, FOLLOW_ITSELF)))


def filled_up(rows: int) -> int:
    return next(size for size in BATCH_SIZES if size >= rows)


def _upload(device: Device, arrays: dict[str, NDArray[Any]]) -> Tensors:
    """Panels become plain rows, as tensor cores read them, with each row's sum."""
    tensors = {name: device.upload(array) for name, array in arrays.items()}
    for name in [name.removesuffix(".panels") for name in arrays if name.endswith(".panels")]:
        rows = tensors.pop(f"{name}.panels").transpose(1, 2).flatten(2).flatten(0, 1)
        tensors[f"{name}.rows"] = rows = rows[: len(tensors[f"{name}.scales"])].contiguous()
        tensors[f"{name}.sums"] = torch.cat([some.sum(dim=1, dtype=int32) for some in rows.split(4096)])
    return tensors
