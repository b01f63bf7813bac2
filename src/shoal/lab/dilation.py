"""A scenario in a slower world, which is the same as one with quicker processors."""

from typing import Any

import msgspec

from shoal.errors import BadInput
from shoal.lab.scenario import Scenario

RATES = ("_mbit", "_gbit")
TIMES = ("_s", "_ms", "_us", "_ns", "_s_range")


def dilate(scenario: Scenario, factor: float, duration_s: float | None = None) -> dict[str, Any]:
    """Its tables, without the limits, which were for the world as it is. `duration_s` cuts it short."""
    tables: dict[str, Any] = _stretch("", msgspec.to_builtins(scenario), factor)
    del tables["expect"]
    if duration_s is not None:
        tables["duration_s"] = duration_s
        tables["events"] = [event for event in tables["events"] if event["at_s"] < duration_s]
    try:
        msgspec.convert(tables, Scenario)
    except msgspec.ValidationError as error:
        raise BadInput(f"{factor:g} times slower, the scenario is out of range: {error}") from None
    return tables


def _stretch(key: str, value: Any, factor: float) -> Any:
    """A key's name ends in its unit."""
    match value:
        case dict():
            return {name: _stretch(name, each, factor) for name, each in value.items() if each is not None}
        case list() | tuple():
            return [_stretch(key, each, factor) for each in value]
        case int() | float() if key.endswith(RATES):
            return value / factor
        case int() | float() if key.endswith(TIMES):
            return value * factor
    return value
