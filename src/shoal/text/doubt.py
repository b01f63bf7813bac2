"""Nothing around a call may be left out that the model could have meant as an argument."""

import re
from typing import Any

from msgspec import UNSET

from shoal.text.envelope import PIECE, Envelope
from shoal.text.fields import Json
from shoal.text.limits import Fields
from shoal.text.schema.rules import TooIntricate
from shoal.text.schema.schemas import Case

_OBJECT_IN_STRING = re.compile(r'"\{(?:\s|\\[nrt])*\\"')  # As OpenAI's API spells arguments.


def doubt_about(envelope: Envelope, arguments: str, schema: Json) -> str | None:
    if any(PIECE.findall(text) != PIECE.findall(arguments) for text in envelope.filled) or any(
        _OBJECT_IN_STRING.match(value) for _, value in envelope.strays
    ):
        return f"the model gave its call of '{envelope.name}' two different sets of arguments"
    keys = {key.lower() for key, _ in envelope.strays}
    if keys and (keys & _named_keys(schema) or _takes_map(schema)):
        return f"the model wrote a parameter of '{envelope.name}' outside the call's arguments"
    return None


def _takes_map(schema: Json) -> bool:
    try:
        cases = Fields(schema).cases([schema])
    except TooIntricate:
        return True
    # `"properties": {}` is the usual way to say that a tool takes nothing.
    return any(_invites_keys(case) or (_is_silent(case) and "properties" not in schema) for case in cases)


def _invites_keys(case: Case) -> bool:
    return any(
        part.patternProperties
        or part.propertyNames is not UNSET
        or part.additionalProperties not in (UNSET, False)
        for part in case
    )


def _is_silent(case: Case) -> bool:
    return not any(part.properties or part.additionalProperties is False for part in case)


def _named_keys(schema: Json) -> set[str]:
    """At any depth, in lower case."""
    keys: set[str] = set()
    unseen: list[Any] = [schema]
    while unseen:
        value = unseen.pop()
        if isinstance(value, list):
            unseen += value
        elif isinstance(value, dict):
            unseen += value.values()
            for keyword, kind in ("properties", dict), ("required", list):
                if isinstance(named := value.get(keyword), kind):
                    keys.update(key.lower() for key in named if isinstance(key, str))
    return keys
