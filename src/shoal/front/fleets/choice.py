"""Which fleets may answer a request, and in what order they are asked. No I/O."""

import hashlib
import math
import random
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

from shoal.cluster.fleets import Entrance, Fleet
from shoal.cluster.state import Neighbour
from shoal.store.fleets import MAIN
from shoal.text.body import CLOSED, version_in

TRIED_IN_A_FLEET = 2
_VERSION_CHARACTERS = 12


class Wish(NamedTuple):
    """What a request insists on. Its first front decides this, and all later steps check it."""

    model: str = ""  # Only if that is listed.
    version: str = ""  # Its beginning.
    is_closed: bool = False
    is_unlisted: bool = False  # It may be a slip for a closed model's name, so no fleet takes it as new.


class Listing(NamedTuple):
    """What the names of models mean at one time."""

    models: tuple[str, ...] = ()  # Empty where any name stands for a cluster's only model.
    has_closed: bool = False


class Stranger(NamedTuple):
    """A fleet that served another model when a job was accepted. A swap of names does not change that."""

    fleet: str
    model: str
    version: str  # Its beginning.


class Home(NamedTuple):
    """The fleet for which a job was accepted, as it was then. The job may outlast it."""

    fleet: str = MAIN
    model: str = ""
    is_closed: bool = False
    listing: Listing = Listing()
    caller: str = ""  # The coordinator that forwarded the job.
    version: str = ""  # That the fleet served. It is this model under any name. Not said before 0.4.1.
    keeps_version: bool = False  # Some line of the batch names it, so it must not retire.
    strangers: tuple[Stranger, ...] = ()

    @property
    def kept_version(self) -> str:
        return self.version if self.keeps_version else ""

    def fill(self, wish: Wish) -> Wish:
        """Among several models, a job that names none means the one that accepted it."""
        is_open = self.listing.models and not (wish.model or wish.version)
        return wish._replace(model=self.model) if is_open else wish


class Way(NamedTuple):
    """To another fleet's front."""

    fleet: str
    entrance: Entrance


def names_of(model: str) -> list[str]:
    """Some clients take what stands before a slash for the name of a provider."""
    return list(dict.fromkeys(filter(None, [model.rpartition("/")[2], model])))


def listing_of(fleets: Sequence[Fleet]) -> Listing:
    has_closed = any(fleet.is_closed for fleet in fleets)
    if len(fleets) < 2 and not has_closed:
        return Listing()
    return Listing(tuple(dict.fromkeys(fleet.model for fleet in fleets if fleet.model)), has_closed)


def strangers_to(model: str, fleets: Iterable[Fleet]) -> tuple[Stranger, ...]:
    return tuple(
        Stranger(each.name, each.model, each.serving[:_VERSION_CHARACTERS])
        for each in fleets
        if each.serving and each.model != model
    )


def read_wish(given: str, must_be_closed: bool, listing: Listing) -> Wish:
    given = given.strip()
    insists = given.casefold().endswith(CLOSED)
    name = given[: -len(CLOSED)] if insists else given
    exact = [model for model in listing.models if model == name]
    whole = [model for model in listing.models if model.casefold() == name.casefold()]
    short = [model for model in listing.models if name.casefold() in names_of(model.casefold())]
    model = next(iter(exact or whole or short), "")
    version = "" if model else version_in(name) or ""
    is_unlisted = listing.has_closed and bool(name) and not (model or version)
    return Wish(model, version, must_be_closed or insists, is_unlisted)


def default_model(fleets: Iterable[Fleet]) -> str:
    """For a name that no fleet serves. It is the same at every front."""
    serving = [fleet for fleet in fleets if fleet.model]
    return min(serving, key=lambda fleet: fleet.is_closed).model if serving else ""


def for_new(wish: Wish, fleets: Iterable[Fleet]) -> list[Fleet]:
    """A closed fleet's room is kept for those who insist on it, unless no open one has the model."""
    allowed = [fleet for fleet in fleets if fleet.serving and (fleet.is_closed or not wish.is_closed)]
    if wish.is_unlisted:
        return []
    if wish.version:
        able = [fleet for fleet in allowed if (fleet.serving or "").startswith(wish.version)]
    else:
        able = [fleet for fleet in allowed if fleet.model == (wish.model or default_model(allowed))]
    return _open_first(able)


def _open_first(able: list[Fleet]) -> list[Fleet]:
    return [fleet for fleet in able if not fleet.is_closed] or able


def for_retry(wish: Wish, version: str, fleets: Iterable[Fleet]) -> list[Fleet]:
    return [fleet for fleet in fleets if fleet.has(version) and (fleet.is_closed or not wish.is_closed)]


def longest(fleets: Sequence[Fleet]) -> list[Fleet]:
    """Those that share the longest context."""
    most = max((fleet.context for fleet in fleets), default=0)
    return [fleet for fleet in fleets if fleet.context == most]


def ways(
    fleets: Iterable[Fleet], own: str, is_ready: bool, neighbours: Mapping[str, Neighbour]
) -> list[Way | None]:
    """None is this front. Fleets that are ready come first and stalled ones last, each by nearness."""
    ranked: list[tuple[bool, bool, float, Sequence[Way | None]]] = []
    for fleet in fleets:
        heard = [each for each in fleet.entrances if each.coordinator in neighbours]
        if fleet.name == own:
            ranked.append((not is_ready, fleet.is_stalled, -math.inf, [None]))
        elif heard:
            random.shuffle(heard)
            heard.sort(key=lambda each: not neighbours[each.coordinator].is_ready)
            nearest_ms = min(neighbours[each.coordinator].round_trip_ms for each in heard)
            some = [Way(fleet.name, each) for each in heard[:TRIED_IN_A_FLEET]]
            ranked.append((not neighbours[heard[0].coordinator].is_ready, fleet.is_stalled, nearest_ms, some))
    return [way for *_, some in sorted(ranked, key=lambda each: each[:3]) for way in some]


def for_device(device: str, own: str, fleets: Sequence[Fleet], may_be_invited: bool = True) -> list[Fleet]:
    """Those of one model, the preferred first. A change of shares moves no more devices than it must.

    A closed fleet keeps a caller that `may_be_invited`. An outage moves none to another model.
    """
    open_to_all = [each for each in fleets if each.model and each.device_share and not each.is_closed]
    if not open_to_all or (may_be_invited and any(each.name == own and each.is_closed for each in fleets)):
        return [each for each in fleets if each.name == own]

    def rank(fleet: Fleet) -> float:
        drawn = int.from_bytes(hashlib.sha256(f"{device} {fleet.name}".encode()).digest()[:6])
        return -math.log((drawn + 1) / (2**48 + 1)) / fleet.device_share

    ranked = sorted(open_to_all, key=rank)
    return [each for each in ranked if each.model == ranked[0].model]


def former_version(home: Home, fleets: Sequence[Fleet]) -> str:
    """If a job's fleet has given up its model's name, the last version that had it. That is its model now.

    In a cluster of one open fleet, any name means whichever model serves.
    """
    own = next((each for each in fleets if each.name == home.fleet), None)
    if not own or own.model == home.model or own.is_closed != home.is_closed:
        return ""
    version = own.former_names.get(home.model, home.version)
    return version if version in own.versions and (home.listing.models or len(fleets) > 1) else ""


def is_like(home: Home, fleet: Fleet, fleets: Sequence[Fleet]) -> bool:
    """A fleet that has given up a name has that model while it has its last version. So have its twins.

    One that has only taken that name has not.
    """
    if home.model:
        if fleet.is_closed != home.is_closed:
            return False
        if former := former_version(home, fleets):
            new_names = [each.model for each in fleets if (each.name, each.serving) == (home.fleet, former)]
            is_twin = fleet.serving == former and fleet.model in (home.model, *new_names)
            return fleet.name == home.fleet or is_twin
        is_stranger = any(
            each.fleet == fleet.name and (fleet.serving or "").startswith(each.version)
            for each in home.strangers
        )
        return fleet.model == home.model and (fleet.serving == home.version or not is_stranger)
    # A job from before there were fleets names no model, and its fleet may have got a name since.
    model = next((each.model for each in fleets if each.name == home.fleet), default_model(fleets))
    return bool(model) and fleet.model == model and (fleet.is_closed or not home.is_closed)


def is_trusted_by(home: Home, fleet: Fleet, fleets: Sequence[Fleet]) -> bool:
    """Of two closed fleets. Each has invited its own devices, so the same weights are not enough."""
    return fleet.name == home.fleet or fleet.model == home.model or is_like(home, fleet, fleets)


def to_finish(home: Home, version: str, fleets: Sequence[Fleet]) -> list[Fleet]:
    """Those that may go on with a reply from there, which is bound to that version."""
    able = for_retry(Wish(is_closed=home.is_closed), version, fleets)
    return [each for each in able if not home.is_closed or is_trusted_by(home, each, fleets)]


def keeper_of(home: Home, version: str, fleets: Sequence[Fleet]) -> Fleet | None:
    """The fleet that runs a job, which may be bound to a `version`. None if it must wait for one.

    Its own comes first, and then the one with the longest context, but last those without devices or fronts.
    If none can, its own gives the cause.
    """
    own = next((fleet for fleet in fleets if fleet.name == home.fleet), None)
    if version:
        able = to_finish(home, version, fleets)
        able = _open_first(able) + [each for each in able if each is own]
    else:
        able = [fleet for fleet in fleets if is_like(home, fleet, fleets)]

    def rank(fleet: Fleet) -> tuple[int, ...]:
        differs = not own or fleet.serving != own.serving
        return not fleet.entrances, fleet.is_stalled, fleet is not own, -fleet.context, differs

    if live := [fleet for fleet in able if not fleet.is_away]:
        return min(live, key=rank)
    return own if own and not own.is_away else None
