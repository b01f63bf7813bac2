"""Some clients spell a type as Gemini or Python does."""

import re

from shoal.text.schema.schemas import Schema

_OTHER_NAMES = {"str": "string", "int": "integer", "float": "number", "bool": "boolean"}
_OTHER_NAMES |= {"list": "array", "dict": "object", "none": "null", "nonetype": "null", "optional": "null"}
_BETWEEN_NAMES = re.compile(r"[,|]| or |(?<=optional)\[", re.IGNORECASE)
_UNION = re.compile(r"typing\.|\bunion\[", re.IGNORECASE)


def respelled(schema: Schema) -> Schema:
    given = schema.get("type") if isinstance(schema, dict) else None
    written = given
    if isinstance(given, str):
        written = _BETWEEN_NAMES.split(_UNION.sub("", given.partition(", default")[0]))
    if isinstance(written, list):
        names = [str(each).strip().removesuffix("]").lower() for each in written]
        usual = [_OTHER_NAMES.get(name, name) for name in names]
        if usual != given and usual != [given] and names != ["optional"]:
            schema = schema | {"type": usual}
    return schema
