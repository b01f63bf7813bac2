"""Scenario files: their schema, their checks and their random streams. See scenarios/README.md."""

import math
import random
import tomllib
from pathlib import Path
from typing import Annotated, Any, Literal

import msgspec

from shoal.errors import BadInput
from shoal.lab.fields import LIMITABLE_FIELDS
from shoal.model.toy import ToyArchitecture
from shoal.system.texts import read_text

Z_95 = 1.6448536269514722  # the 95th percentile of the standard normal distribution
MAX_EXTENDS_DEPTH = 8
MATRICES_PER_EXPERT = 3
BYTES_PER_MBIT = 1e6 / 8
FOLDED_WIDTHS = range(32, 8160, 32)

# Upper bounds also refuse infinity and NaN, which TOML can spell.
Positive = Annotated[float, msgspec.Meta(gt=0, le=1e9)]
NotNegative = Annotated[float, msgspec.Meta(ge=0, le=1e9)]
Share = Annotated[float, msgspec.Meta(ge=0, le=1)]
Count = Annotated[int, msgspec.Meta(ge=1, le=10_000_000)]
Index = Annotated[int, msgspec.Meta(ge=0, le=10_000_000)]
Seed = Annotated[int, msgspec.Meta(ge=0, lt=2**62)]
Width = Annotated[int, msgspec.Meta(ge=16, le=65_536, multiple_of=16)]
Name = Annotated[str, msgspec.Meta(min_length=1, max_length=64)]


class StrictTable(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """A TOML table that refuses keys it does not know."""


class LogNormal(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """A pair `[median, p95]`."""

    median: Positive
    p95: Positive

    def __post_init__(self) -> None:
        if self.p95 < self.median:
            raise ValueError("the 95th percentile is below the median")

    def draw(self, rng: random.Random) -> float:
        return rng.lognormvariate(math.log(self.median), math.log(self.p95 / self.median) / Z_95)

    def draw_count(self, rng: random.Random) -> int:
        return max(1, round(self.draw(rng)))


class Uniform(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """A pair `[low, high]`, whose key ends in `_range`."""

    low: NotNegative
    high: NotNegative

    def __post_init__(self) -> None:
        if self.high < self.low:
            raise ValueError("the range ends before it begins")

    def draw(self, rng: random.Random) -> float:
        return rng.uniform(self.low, self.high)


class ModelShape(StrictTable, frozen=True, kw_only=True):
    layers: Annotated[int, msgspec.Meta(ge=1, le=1024)]
    experts: Annotated[int, msgspec.Meta(ge=1, le=65_535)]
    top_k: Count
    experts_per_slice: Count
    hidden: Width
    intermediate: Width
    hot_experts: Share
    hot_share: Share
    hot_layout: Literal["scattered", "adjacent"] = "scattered"
    architecture: ToyArchitecture = "plain"
    arithmetic: Literal[1, 2] = 2
    folded: bool = False
    full_hidden: Width
    full_intermediate: Width

    def __post_init__(self) -> None:
        for key in ("top_k", "experts_per_slice"):
            if getattr(self, key) > self.experts:
                raise ValueError(f"`{key}` is more than `experts`")
        for key in ("hidden", "intermediate"):
            if getattr(self, key) > getattr(self, f"full_{key}"):
                raise ValueError(f"`full_{key}` is less than `{key}`")
            if self.folded and getattr(self, key) not in FOLDED_WIDTHS:
                raise ValueError(f"with `folded`, `{key}` must be a multiple of 32, below 8160")
            if self.folded and getattr(self, key) != getattr(self, f"full_{key}"):
                raise ValueError(f"with `folded`, `{key}` must equal `full_{key}`")

    @property
    def full_slice_bytes(self) -> int:
        return self.experts_per_slice * MATRICES_PER_EXPERT * self.full_hidden * self.full_intermediate


class DeviceGroup(StrictTable, frozen=True, kw_only=True):
    name: Name
    count: Count
    network: Name
    networks: Count | None = None
    budget_gb: Positive
    rtt_ms: LogNormal
    jitter: NotNegative = 0.1
    up_mbit: Positive
    down_mbit: Positive
    expert_ms: NotNegative
    slow_rate: Share = 0.0
    slow_s_range: Uniform | None = None
    stall_every_s: Positive | None = None
    stall_s_range: Uniform | None = None
    uptime_s: Positive | None = None
    downtime_s: Positive | None = None
    lies: Share = 0.0

    def __post_init__(self) -> None:
        if self.slow_rate and self.slow_s_range is None:
            raise ValueError("`slow_rate` needs `slow_s_range`")
        if (self.stall_every_s is None) != (self.stall_s_range is None):
            raise ValueError("`stall_every_s` and `stall_s_range` go together")
        if (self.uptime_s is None) != (self.downtime_s is None):
            raise ValueError("`uptime_s` and `downtime_s` go together")

    @property
    def up_bytes_per_s(self) -> float:
        return self.up_mbit * BYTES_PER_MBIT

    @property
    def network_names(self) -> list[str]:
        """The failure domains that the group spreads over."""
        if self.networks is None:
            return [self.network]
        return [f"{self.network}-{number}" for number in range(self.networks)]


class ChatKind(StrictTable, frozen=True, kw_only=True):
    name: Name
    sessions: Count
    prompt_tokens: LogNormal
    reply_tokens: LogNormal
    turns: LogNormal
    think_s: LogNormal
    system_tokens: Index = 0
    passing_tokens: Index = 0
    temperature: Annotated[float, msgspec.Meta(ge=0, le=2)]
    deadline_s: Positive
    retry_rate: Share = 0.0
    cancel_rate: Share = 0.0
    start_s: NotNegative | None = None
    stop_s: NotNegative | None = None

    def __post_init__(self) -> None:
        if self.stop_s is not None and self.stop_s <= (self.start_s or 0):
            raise ValueError("`stop_s` is not after `start_s`")


class Batch(StrictTable, frozen=True, kw_only=True):
    at_s: NotNegative
    lines: Count
    prompt_tokens: LogNormal
    reply_tokens: LogNormal
    temperature: Annotated[float, msgspec.Meta(ge=0, le=2)]


class Drafts(StrictTable, frozen=True, kw_only=True):
    acceptance: Share | None = None
    fit: Literal["strong", "weak"] | None = None

    def __post_init__(self) -> None:
        if (self.acceptance is None) == (self.fit is None):
            raise ValueError("give either `acceptance` or `fit`")


class Card(StrictTable, frozen=True, kw_only=True):
    """An emulated GPU for each coordinator's trunk. Its times are assumed."""

    batch_us: NotNegative
    layer_us: NotNegative
    row_us: NotNegative
    position_ns: NotNegative
    bus_gbit: Positive
    cache_gb: Positive
    slowdown: Positive = 1.0
    acceptance: Share = 0.0


class BaseEvent(StrictTable, frozen=True, kw_only=True, tag_field="do"):
    at_s: NotNegative

    @property
    def do(self) -> str:
        return str(self.__struct_config__.tag)


class DeviceEvent(BaseEvent, frozen=True, kw_only=True):
    """Picks by `network` (one domain, or all that share the name) or `group`, then a `share` of those."""

    network: Name | None = None
    group: Name | None = None
    share: Share = 1.0

    def covers(self, group: DeviceGroup, network: str) -> bool:
        """Whether a device of `group`, in the failure domain `network`, is among the candidates."""
        return self.group in (None, group.name) and self.network in (None, network, group.network)


class Outage(DeviceEvent, frozen=True, kw_only=True, tag="outage"):
    for_s: Positive
    wiped: Share = 0.0


class DropSlice(DeviceEvent, frozen=True, kw_only=True, tag="drop_slice"):
    for_s: Positive
    wiped: Share = 0.0


class Pause(DeviceEvent, frozen=True, kw_only=True, tag="pause"):
    for_s: Positive


class Slow(DeviceEvent, frozen=True, kw_only=True, tag="slow"):
    for_s: Positive
    factor: Positive


class Replay(DeviceEvent, frozen=True, kw_only=True, tag="replay"):
    for_s: Positive


class KeepOldWeights(DeviceEvent, frozen=True, kw_only=True, tag="keep_old_weights"):
    pass


class Publish(BaseEvent, frozen=True, kw_only=True, tag="publish"):
    seed: Seed
    changed: Share = 1.0


class StopOrigin(BaseEvent, frozen=True, kw_only=True, tag="stop_origin"):
    for_s: Positive


class CoordinatorEvent(BaseEvent, frozen=True, kw_only=True):
    which: Index | Literal["leader"]
    for_s: Positive


class KillCoordinator(CoordinatorEvent, frozen=True, kw_only=True, tag="kill_coordinator"):
    disk: Literal["kept", "empty", "old"] = "kept"


class PauseCoordinator(CoordinatorEvent, frozen=True, kw_only=True, tag="pause_coordinator"):
    pass


class SlowCoordinator(CoordinatorEvent, frozen=True, kw_only=True, tag="slow_coordinator"):
    share: Annotated[float, msgspec.Meta(gt=0, lt=1)]
    spell_ms: Annotated[float, msgspec.Meta(ge=1, le=1000)] = 10.0


class IsolateCoordinator(CoordinatorEvent, frozen=True, kw_only=True, tag="isolate_coordinator"):
    pass


Event = (
    Outage
    | DropSlice
    | Pause
    | Slow
    | Replay
    | KeepOldWeights
    | Publish
    | StopOrigin
    | KillCoordinator
    | PauseCoordinator
    | SlowCoordinator
    | IsolateCoordinator
)


class Expect(StrictTable, frozen=True, kw_only=True):
    max: dict[str, float] = {}
    min: dict[str, float] = {}

    def __post_init__(self) -> None:
        for field, limit in (*self.max.items(), *self.min.items()):
            if field not in LIMITABLE_FIELDS:
                raise ValueError(f"no report has a number called `{field}`")
            if math.isnan(limit):
                raise ValueError(f"the limit on `{field}` is not a number")


class Scenario(StrictTable, frozen=True, kw_only=True):
    seed: Seed
    coordinators: Annotated[int, msgspec.Meta(ge=1, le=200)]
    ramp_s: NotNegative
    duration_s: Positive
    start: Literal["warm", "cold"] = "warm"
    origin_gbit: Positive
    download_speedup: Positive = 1.0
    lease_s: Positive | None = None
    tls: bool = False
    # It shows what small packets cost a dispatcher. It needs root, and costs the emulator more than the
    # product, so turn it on only for a second figure (journal/real-bytes-benchmark.md).
    paced: bool = False
    model: ModelShape
    devices: Annotated[list[DeviceGroup], msgspec.Meta(min_length=1)]
    chats: list[ChatKind] = []
    batch: Batch | None = None
    # An emulated drafter gave up to 1.6 times the tokens, and under a tenth with CPU short. Its acceptance is
    # assumed, so the main figures are without it. Add it to study drafts (journal/drafts-under-load.md).
    drafts: Drafts | None = None
    card: Card | None = None
    events: list[Event] = []
    expect: Expect = Expect()

    def __post_init__(self) -> None:
        for key, tables in (("devices", self.devices), ("chats", self.chats)):
            names = [table.name for table in tables]
            if len(set(names)) < len(names):
                raise ValueError(f"two of `{key}` have the `name` {max(names, key=names.count)!r}")
        if self.batch and self.batch.at_s >= self.duration_s:
            raise ValueError("`at_s` is not before `duration_s` - at `$.batch`")
        if self.card and (self.drafts or self.model.architecture != "deepseek_v3_cache"):
            raise ValueError('`card` needs the `architecture` "deepseek_v3_cache", and makes its own drafts')
        for number, event in enumerate(self.events):
            if problem := self._problem_with(event):
                raise ValueError(f"{problem} - at `$.events[{number}]`")

    def _problem_with(self, event: Event) -> str | None:
        if event.at_s > self.duration_s:
            return "`at_s` is after `duration_s`"
        if isinstance(event, Publish) and self.model.folded:
            return "a `folded` model has only one version"
        if isinstance(event, Publish) and self.card:
            return "an emulated `card` holds only one version"
        if isinstance(event, CoordinatorEvent) and event.which not in ("leader", *range(self.coordinators)):
            return f"`which` is {event.which}, but `coordinators` is {self.coordinators}"
        if isinstance(event, DeviceEvent) and not any(
            event.covers(group, network) for group in self.devices for network in group.network_names
        ):
            wanted = (f"`{key}` {value!r}" for key in ("group", "network") if (value := getattr(event, key)))
            return f"no device has {' and '.join(wanted)}"
        return None

    @property
    def device_count(self) -> int:
        return sum(group.count for group in self.devices)

    def stream(self, *names: str | int) -> random.Random:
        """A generator that follows from the seed and `names` alone, so every process draws alike."""
        return random.Random(repr((self.seed, *names)))


def load_scenario(path: Path, *, seed: int | None = None, coordinators: int | None = None) -> Scenario:
    """Read and check a scenario file. `seed` and `coordinators` replace the file's."""
    overrides = {"seed": seed, "coordinators": coordinators}
    tables = _read(path, MAX_EXTENDS_DEPTH) | {k: v for k, v in overrides.items() if v is not None}
    try:
        return msgspec.convert(tables, Scenario)
    except msgspec.ValidationError as error:
        raise BadInput(f"{path}: {error}") from None


def _read(path: Path, depth_left: int) -> dict[str, Any]:
    try:
        tables = tomllib.loads(read_text(path))
    except (OSError, ValueError) as error:
        raise BadInput(f"cannot read the scenario {path}: {error}") from None
    if "extends" not in tables:
        return tables
    base = tables.pop("extends")
    if not isinstance(base, str):
        raise BadInput(f"{path}: `extends` must be a file's name")
    if not depth_left:
        raise BadInput(f"{path}: `extends` goes more than {MAX_EXTENDS_DEPTH} files deep, or in a circle")
    return _extend(_read(path.parent / base, depth_left - 1), tables)


def _extend(base: dict[str, Any], changes: dict[str, Any]) -> dict[str, Any]:
    """`model` and `card` change key by key, as do `devices` and `chats` of one name. All else is replaced."""
    tables = base | changes
    for key in ("model", "card"):
        if isinstance(base.get(key), dict) and isinstance(changes.get(key), dict):
            tables[key] = base[key] | changes[key]
    for key in ("devices", "chats"):
        if _are_named(base.get(key)) and _are_named(changes.get(key)):
            by_name: dict[str, dict[str, Any]] = {}
            for table in (*base[key], *changes[key]):
                by_name.setdefault(table["name"], {}).update(table)
            tables[key] = list(by_name.values())
    return tables


def _are_named(tables: Any) -> bool:
    return isinstance(tables, list) and all(
        isinstance(table, dict) and isinstance(table.get("name"), str) for table in tables
    )
