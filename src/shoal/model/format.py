"""A model folder: `manifest.json` and `files/<sha256>`. The version is the manifest's hash."""

import hashlib
import re
from collections.abc import Callable, Container
from pathlib import Path
from typing import Annotated, Self, TypeVar

import msgspec

from shoal.errors import BadInput
from shoal.system.durable import write_whole
from shoal.version import ARITHMETIC_LEVEL as ARITHMETIC_LEVEL

MANIFEST_NAME = "manifest.json"
MAX_MANIFEST_BYTES = 16 * 2**20
MAX_CONTEXT = 2**20

Hash = Annotated[str, msgspec.Meta(pattern=r"\A[0-9a-f]{64}\Z")]
Size = Annotated[int, msgspec.Meta(ge=1)]
Index = Annotated[int, msgspec.Meta(ge=0)]
_Copy = TypeVar("_Copy", bytes, memoryview)

# The ranges keep every integer sum exact, and every count within its field on the wire: least, most, step.
_RANGES = {
    "layers": (0, 1024, 1),
    "hidden": (16, 16384, 16),
    "heads": (1, 256, 1),
    "kv_heads": (1, 256, 1),
    "head_dim": (16, 256, 16),
    "vocab": (1, 2**20, 1),
    "context": (2, MAX_CONTEXT, 1),
    "dense_layers": (0, 1024, 1),
    "dense_intermediate": (0, 65536, 16),
    "shared_intermediate": (0, 65536, 16),
    "draft_layers": (0, 1, 1),
}
_EXPERT_RANGES = {"experts": (1, 4096, 1), "top_k": (1, 64, 1), "intermediate": (16, 16384, 16)}
_LATENT_RANGES = {
    "query_rank": (0, 16384, 16),
    "rank": (16, 512, 16),
    "key_dim": (16, 256, 16),
    "value_dim": (16, 256, 16),
}
_INDEXER_RANGES = {"heads": (1, 256, 1), "key_dim": (16, 256, 16), "positions": (16, 16384, 16)}


def _check_ranges(struct: msgspec.Struct, ranges: dict[str, tuple[int, int, int]], whose: str = "") -> None:
    for name, (least, most, step) in ranges.items():
        value = getattr(struct, name)
        if not least <= value <= most:
            raise BadInput(f"{whose}{name} must be from {least} to {most}, not {value}")
        if value % step:
            raise BadInput(f"{whose}{name} must be a multiple of {step}, not {value}")


class Latent(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Latent attention. The architecture's `head_dim` is then the width of the RoPE key."""

    query_rank: int  # 0 if the queries are not compressed.
    rank: int
    key_dim: int  # Of a head's query, the part that meets the latent.
    value_dim: int

    def __post_init__(self) -> None:
        _check_ranges(self, _LATENT_RANGES)


class Indexer(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True):
    """Makes latent attention sparse: a row attends only to the positions that this scores highest."""

    heads: int
    key_dim: int  # The first `head_dim` of these turn with RoPE.
    positions: int
    reusing_layers: tuple[int, ...] = ()  # These have none, and keep the last choice. Dense ones count too.

    def __post_init__(self) -> None:
        _check_ranges(self, _INDEXER_RANGES, "the indexer's ")


class SigmoidRouter(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    groups: int
    top_groups: int

    def __post_init__(self) -> None:
        _check_ranges(self, {"groups": (1, 64, 1), "top_groups": (1, self.groups, 1)})


class Architecture(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True):
    """The forward pass's shape. Constant multipliers are folded into the weights' scales."""

    layers: int  # Those with experts. Outside the trunk, a layer is always one of these.
    experts: int
    top_k: int
    hidden: int
    intermediate: int
    heads: int
    kv_heads: int
    head_dim: int
    vocab: int
    context: int
    norm_epsilon: float
    attention_scale: float
    qk_norm: bool  # Each head's query and key pass through an RMSNorm.
    renormalize_gates: bool  # The chosen experts' gates add up to 1.
    dense_layers: int = 0  # They have no experts, and come first.
    dense_intermediate: int = 0
    shared_intermediate: int = 0  # Of an expert that every token takes, and that the trunk computes.
    latent: Latent | None = None  # None for grouped attention.
    sigmoid_router: SigmoidRouter | None = None  # None for a softmax.
    draft_layers: int = 0  # A multi-token module's. It comes after the others, and no reply depends on it.
    unturned: int = 0  # Of a head's values in grouped attention, so many of the last are left out of RoPE.
    norm_spans_heads: bool = False  # `qk_norm` takes all queries as one vector, and all keys as another.
    indexer: Indexer | None = None

    def __post_init__(self) -> None:
        _check_ranges(self, _RANGES)
        if not self.depth:
            raise BadInput("a model needs one or more layers")
        _check_ranges(self, _EXPERT_RANGES if self.layers else dict.fromkeys(_EXPERT_RANGES, (0, 0, 1)))
        for name in ("norm_epsilon", "attention_scale"):
            if not 1e-20 <= getattr(self, name) <= 1e3:
                raise BadInput(f"{name} must be from 1e-20 to 1000, not {getattr(self, name)}")
        if self.dense_layers and not self.dense_intermediate:
            raise BadInput("dense layers need a dense_intermediate")
        if self.draft_layers > self.layers:
            raise BadInput("only a model with experts can have a multi-token module")
        if self.top_k > self.experts:
            raise BadInput(f"top_k ({self.top_k}) must not exceed experts ({self.experts})")
        if self.heads % self.kv_heads:
            raise BadInput(f"heads ({self.heads}) must be a multiple of kv_heads ({self.kv_heads})")
        self._check_attention()
        if router := self.sigmoid_router:
            size, spare = divmod(self.experts, router.groups)
            if spare or size < 2 or size * router.top_groups < self.top_k:
                raise BadInput(
                    f"{self.experts} experts must make {router.groups} equal groups of two or more, "
                    f"and {router.top_groups} of those must hold top_k ({self.top_k})"
                )

    def _check_attention(self) -> None:
        _check_ranges(self, {"unturned": (0, 0 if self.latent else self.head_dim - 2, 2)})
        if self.latent and (self.kv_heads > 1 or self.qk_norm):
            raise BadInput("latent attention has one of kv_heads, and no qk_norm")
        if self.norm_spans_heads and not self.qk_norm:
            raise BadInput("norm_spans_heads needs qk_norm")
        if self.indexer and not (self.latent and self.latent.query_rank):
            raise BadInput("an indexer needs latent attention with a query_rank")
        if self.indexer and self.indexer.key_dim < self.head_dim:
            raise BadInput(f"the indexer's key_dim must be at least RoPE's width, {self.head_dim}")

    @property
    def rope_dim(self) -> int:
        return self.head_dim - self.unturned

    @property
    def state_width(self) -> int:
        """Of what a row takes from layer to layer: its hidden state, and then the positions that it chose."""
        return self.hidden + (self.indexer.positions if self.indexer else 0)

    @property
    def norm_widths(self) -> tuple[int, int]:
        """Of grouped attention's norms, for queries and for keys."""
        heads = (self.heads, self.kv_heads) if self.norm_spans_heads else (1, 1)
        return heads[0] * self.head_dim, heads[1] * self.head_dim

    def indexer_at(self, index: int) -> Indexer | None:
        """`index` counts the dense layers too."""
        return None if self.indexer and index in self.indexer.reusing_layers else self.indexer

    @property
    def depth(self) -> int:
        return self.dense_layers + self.layers

    @property
    def cached_layers(self) -> int:
        return self.depth + self.draft_layers

    @property
    def served_layers(self) -> int:
        return self.layers + self.draft_layers

    @property
    def uses_sigmoid(self) -> bool:
        return bool(self.dense_layers or self.shared_intermediate or self.sigmoid_router)

    def swiglu_width(self, index: int) -> int:
        """Of what the trunk computes after attention, or 0. `index` counts the dense layers too."""
        return self.dense_intermediate if index < self.dense_layers else self.shared_intermediate


class FileInfo(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    hash: Hash
    size_bytes: Size


class SliceInfo(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    hash: Hash
    layer: Index
    first_expert: Index
    experts: Size
    size_bytes: Size

    @property
    def name(self) -> str:
        return f"layer {self.layer}, experts {self.first_expert}-{self.first_expert + self.experts - 1}"


class ChatTemplate(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    template: str  # Jinja.
    variables: dict[str, str | None] = {}  # Such as `eos_token`.
    date: Annotated[str, msgspec.Meta(pattern=r"\A\d{4}-\d\d-\d\d\Z")]  # The template's "today".


class Manifest(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True):
    """All that an answer depends on, by value or by hash. A key at its default is left out."""

    name: Annotated[str, msgspec.Meta(min_length=1, max_length=200)]
    arithmetic: int
    architecture: Architecture
    slices: list[list[SliceInfo]]  # By served layer, in order of expert.
    floors: list[Annotated[int, msgspec.Meta(ge=-100, le=60)]]  # A layer's sums count units of 2^floor.
    layers: list[FileInfo]  # The trunk's part of each layer, the dense ones first.
    ends: FileInfo  # The embedding, the RoPE tables, the last norm and the head.
    tokenizer: FileInfo
    chat: ChatTemplate
    stop_tokens: list[Index]
    default_max_tokens: Size
    sampling_defaults: dict[str, float] = {}  # For the fields that a request leaves out.
    made_from: dict[str, str | int | float] = {}
    draft_layers: list[FileInfo] = []  # The trunk's part of the multi-token module.

    def __post_init__(self) -> None:
        if not 1 <= self.arithmetic <= ARITHMETIC_LEVEL:
            raise BadInput(
                f"it needs level {self.arithmetic} of the arithmetic, "
                f"and this Shoal has levels 1 to {ARITHMETIC_LEVEL}"
            )
        shape = self.architecture
        if shape.indexer and not shape.indexer_at(0):
            raise BadInput("the first layer has no earlier choice of positions to reuse")
        counts = dict.fromkeys(("slices", "floors"), shape.served_layers)
        for name, count in (counts | {"layers": shape.depth, "draft_layers": shape.draft_layers}).items():
            if len(getattr(self, name)) != count:
                raise BadInput(f"{name} must have one entry for each layer")
        for layer, slices in enumerate(self.slices):
            starts = [(info.layer, info.first_expert) for info in slices]
            ends = [(layer, info.first_expert + info.experts) for info in slices]
            if [*starts, (layer, self.architecture.experts)] != [(layer, 0), *ends]:
                raise BadInput(f"the slices of layer {layer} must cover its experts once, in order")

    def check_servable(self) -> None:
        if not self.architecture.layers:
            raise BadInput(f"{self.name} has no experts, so a fleet cannot serve it. It can be a drafter")

    def slices_by_hash(self) -> dict[str, SliceInfo]:
        return {info.hash: info for layer in self.slices for info in layer}

    def files(self, *, with_slices: bool = True) -> dict[str, int]:
        """The size of every file, by hash."""
        slices = {info.hash: info.size_bytes for layer in self.slices if with_slices for info in layer}
        others = *self.layers, *self.draft_layers, self.ends, self.tokenizer
        return {info.hash: info.size_bytes for info in others} | slices


class Damaged(BadInput):
    """A model's file is missing, or is not what its hash says."""

    def __init__(self, path: Path, fault: str) -> None:
        super().__init__(f"the model's file {path} {fault}")
        self.path, self.fault = path, fault


def hash_file(path: Path) -> str:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()


def read_verified(path: Path) -> bytes:
    """A file that is named by its hash. The copy is hashed, and not the file, which may yet change."""
    return read_verified_with(Path.read_bytes, path)


def read_verified_with(read: Callable[[Path], _Copy], path: Path) -> _Copy:
    try:
        data = read(path)
    except OSError as error:
        raise Damaged(path, f"cannot be read: {error.strerror}") from None
    if hashlib.sha256(data).hexdigest() != path.name:
        raise Damaged(path, "is damaged")
    return data


class Model:
    """A parsed manifest, and the directory where its files are or will be."""

    def __init__(self, manifest_bytes: bytes, files_dir: Path) -> None:
        if len(manifest_bytes) > MAX_MANIFEST_BYTES:
            raise BadInput(f"the manifest is larger than {MAX_MANIFEST_BYTES} bytes")
        try:
            self.manifest = msgspec.json.decode(manifest_bytes, type=Manifest)
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            raise BadInput(f"the manifest is unusable: {error}") from None
        self.manifest_bytes = manifest_bytes
        self.version = hashlib.sha256(manifest_bytes).hexdigest()
        self.files = files_dir

    @classmethod
    def open(cls, folder: Path | str, *, with_slices: bool = True) -> Self:
        """Checks that every file is there at its full size. `read` checks its hash."""
        folder = Path(folder)
        if not (folder / MANIFEST_NAME).is_file():
            raise BadInput(f"{folder} is not a model folder: it has no {MANIFEST_NAME}")
        model = cls((folder / MANIFEST_NAME).read_bytes(), folder / "files")
        model.check_sizes(model.manifest.files(with_slices=with_slices))
        return model

    def check_sizes(self, file_hashes: Container[str]) -> None:
        for file_hash, size_bytes in self.manifest.files().items():
            path = self.path(file_hash)
            if file_hash in file_hashes and (not path.is_file() or path.stat().st_size != size_bytes):
                raise BadInput(f"{path} is missing, or is not {size_bytes} bytes long")

    def path(self, file_hash: str) -> Path:
        return self.files / file_hash

    def read(self, file_hash: str) -> bytes:
        return read_verified(self.path(file_hash))


def is_writers_file(path: Path) -> bool:
    """Whether a `FolderWriter` gives its files such a name."""
    return bool(re.fullmatch(r"[0-9a-f]{64}(\.partial)?", path.name))


class FolderWriter:
    """The manifest is written last, so a folder that has one is whole."""

    def __init__(self, folder: Path | str) -> None:
        self._folder = Path(folder)
        self._files = self._folder / "files"
        try:
            self._files.mkdir(parents=True, exist_ok=True)
        except OSError as error:
            raise BadInput(f"can't make a model folder at {folder}: {error.strerror}") from None

    def path(self, file_hash: str) -> Path:
        return self._files / file_hash

    def add(self, data: bytes) -> FileInfo:
        info = FileInfo(hashlib.sha256(data).hexdigest(), len(data))
        write_whole(self.path(info.hash), data)
        return info

    def add_slice(self, data: bytes, layer: int, first_expert: int, experts: int) -> SliceInfo:
        return SliceInfo(self.add(data).hash, layer, first_expert, experts, len(data))

    def finish(self, manifest: Manifest, *, with_slices: bool = True) -> Model:
        model = Model(msgspec.json.encode(manifest, order="deterministic"), self._files)
        path = self._folder / MANIFEST_NAME
        if path.exists() and path.read_bytes() != model.manifest_bytes:
            raise BadInput(f"{self._folder} holds another model: remove it, or choose another folder")
        model.check_sizes(manifest.files(with_slices=with_slices))
        write_whole(path, model.manifest_bytes)
        return model
