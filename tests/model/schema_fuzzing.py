"""Seeded schemas, each with values that meet it, and many ways to write a value."""

import json

TEXTS = ["", "a", "Zürich", "東京", "🐟 fish", 'say "hi"', "a/b\\c", "<&>", "two\nlines", "\x01\x7f", "ab12"]
KEYS = ["path", "dry_run", "größe", "a/b", "n", "näme", 'q"', "x y", "items"]
NUMBERS = [0, 1, -1, 7, 10, 99, 100, -250, 0.5, -0.25, 1e-5, 2.5e-9, 1e21, 123.456, 2**63 - 1, -(2**63)]
# Each part of a pattern, with texts that it matches.
ATOMS = {
    "a": ["a"],
    "ü": ["ü"],
    r"\.": ["."],
    "/": ["/"],
    '"': ['"'],
    r"\\": ["\\"],
    ".": ["x", "é", "🐟"],
    r"\d": ["0", "7"],
    "[a-f]": ["a", "f"],
    "[^a-z]": ["A", "\n", "東", "🐟"],
    "[à-ÿ]": ["à", "ÿ"],
    r"[\s\S]": ["\t", "z", "𝄞"],
    "[🐟-🐡]": ["🐟", "🐡"],
    r"\u00e9": ["é"],
    r"[\]\-]": ["]", "-"],
}
TIMES = {
    "": [1],
    "?": [0, 1],
    "*": [0, 3],
    "+?": [1, 2],
    "{2}": [2],
    "{0}": [0],
    "{1,3}": [1, 3],
    "{2,}": [2, 4],
}
ODD_PATTERNS = [
    r"\bword\b",
    "(?=a)b",
    "(?<!a)",
    r"(a)\1",
    "(",
    ")",
    "[",
    "[]",
    "[z-a]",
    "a{3,1}",
    "*",
    r"\p{Nope}",
    "\\",
]
ODD_PATTERNS += [
    "a**",
    "(?i)" + r"[\s\S]" * 200,
    "(a|b)*a(a|b){60}",
    "((a{99}){99}){99}",
    "(" * 300,
    "a{99999999999}",
]
ODD_VALUES = [
    None,
    True,
    -1,
    0.5,
    10**400,
    "x",
    "#",
    "#/nowhere",
    [],
    [[]],
    ["x", 1],
    {},
    {"a": 1},
    {"$ref": "#"},
]
KEYWORDS = "type enum const minimum exclusiveMaximum multipleOf minLength maxLength format items prefixItems"
KEYWORDS += (
    " minItems maxItems properties required patternProperties additionalProperties propertyNames not if"
)
KEYWORDS += " minProperties maxProperties allOf anyOf oneOf $ref $id uniqueItems x-guidance"


def pattern(rng, depth=2):
    """With a text that it matches."""
    source = text = ""
    for _ in range(rng.randint(1, 3)):
        if depth and rng.random() < 0.3:
            branches = [pattern(rng, depth - 1) for _ in range(rng.randint(1, 3))]
            atom = rng.choice(["(", "(?:"]) + "|".join(branch for branch, _ in branches) + ")"
            texts = [each for _, each in branches]
        else:
            atom, texts = rng.choice(list(ATOMS.items()))
        times, counts = rng.choice(list(TIMES.items()))
        source += atom + times
        text += "".join(rng.choices(texts, k=rng.choice(counts)))
    return source, text


def case(rng, definitions, depth=3):
    """A schema, and a value that meets it."""
    makers = [_string, _matching, _number, _constant] + [_object, _object, _array, _combined] * bool(depth)
    return rng.choice(makers)(rng, definitions, depth - 1)


def _string(rng, definitions, depth):
    text = rng.choice(TEXTS)
    limits = {"minLength": rng.randint(0, len(text)), "maxLength": len(text) + rng.randint(0, 2)}
    return {"type": "string"} | _some(rng, limits), text


def _matching(rng, definitions, depth):
    source, text = pattern(rng)
    start, end = rng.choice(["^", "^", ""]), rng.choice(["$", "$", "", "$|^never$"])
    return {"type": "string", "pattern": start + source + end}, "~" * (not start) + text + "~" * (not end)


def _number(rng, definitions, depth):
    low, value, high = sorted(rng.choices(NUMBERS, k=3))
    limits = {
        "exclusiveMinimum" if low < value and rng.random() < 0.5 else "minimum": low,
        "exclusiveMaximum" if value < high and rng.random() < 0.5 else "maximum": high,
    }
    kind = rng.choice(["integer", "number"]) if isinstance(value, int) else "number"
    return {"type": kind} | _some(rng, limits), value


def _constant(rng, definitions, depth):
    values = rng.sample([*TEXTS, *NUMBERS, None, True, [1, "é"], {"b": [], "ä": None}], 3)
    return rng.choice([{"enum": values}, {"const": values[0]}, True]), values[0]


def _object(rng, definitions, depth):
    members = {key: case(rng, definitions, depth) for key in rng.sample(KEYS, rng.randint(0, 4))}
    value = _some(rng, {key: each for key, (_, each) in members.items()})
    schema = {"type": "object", "properties": {key: each for key, (each, _) in members.items()}}
    schema["required"] = list(_some(rng, value))
    match rng.randrange(4):
        case 0:
            schema["additionalProperties"] = False
        case 1:
            schema["additionalProperties"], value["other ö"] = case(rng, definitions, depth)
        case 2:
            named, value["_private"] = case(rng, definitions, depth)
            schema |= {"patternProperties": {"^_": named}, "additionalProperties": False}
    counts = {"minProperties": rng.randint(0, len(value)), "maxProperties": len(value) + rng.randint(0, 1)}
    return schema | _some(rng, counts, 0.2), value


def _array(rng, definitions, depth):
    first = [case(rng, definitions, depth) for _ in range(rng.choice([0, 0, 2]))]
    item, each = case(rng, definitions, depth)
    value = ([part for _, part in first] + [each] * 3)[: rng.randint(0, 5)]
    schema = {"type": "array", "items": item} | (
        {"prefixItems": [part for part, _ in first]} if first else {}
    )
    counts = {"minItems": rng.randint(0, len(value)), "maxItems": len(value) + rng.randint(0, 2)}
    return schema | _some(rng, counts), value


def _combined(rng, definitions, depth):
    schema, value = case(rng, definitions, depth)
    other, _ = case(rng, definitions, depth)
    definitions[name := f"d {len(definitions)}"] = schema
    reference = {"$ref": f"#/$defs/{name.replace(' ', '%20')}"}
    ways = [reference, {"anyOf": [other, schema]}, {"allOf": [{"anyOf": [other, reference]}, schema]}]
    return rng.choice(ways), value


def _some(rng, entries, share=0.6):
    return {key: value for key, value in entries.items() if rng.random() < share}


def whole_case(rng):
    definitions = {}
    schema, value = case(rng, definitions)
    return {"allOf": [schema], "$defs": definitions}, value


def damaged(rng, schema):
    """With odd keywords here and there."""
    if isinstance(schema, list):
        return [damaged(rng, each) for each in schema]
    if not isinstance(schema, dict):
        return schema
    odd = rng.choice(
        [{rng.choice(KEYWORDS.split()): rng.choice(ODD_VALUES)}, {"pattern": rng.choice(ODD_PATTERNS)}]
    )
    return {key: damaged(rng, each) for key, each in schema.items()} | _some(rng, odd, 0.3)


def monsters(size):
    """Schemas that were made to hurt, by name."""

    def chain(link):
        definitions = {f"d{at}": link({"$ref": f"#/$defs/d{at + 1}"}) for at in range(size)}
        return {
            "properties": {"a": {"$ref": "#/$defs/d0"}},
            "$defs": definitions | {f"d{size}": {"type": "null"}},
        }

    def text(*patterns):
        return {"properties": {"a": {"type": "string", "allOf": [{"pattern": each} for each in patterns]}}}

    return {
        "references": chain(lambda rest: rest),
        "nested objects": chain(lambda rest: {"properties": {"a": rest}, "required": ["a"]}),
        "doubled choices": chain(lambda rest: {"anyOf": [rest, {"allOf": [rest]}]}),
        "many conjoined choices": {"allOf": [{"anyOf": [{"required": ["a"]}, {"required": ["b"]}]}] * size},
        "folded cases": text("(?i)" + r"[\s\S]" * (2 * size)),
        "many classes": text("".join(rf"[\p{{L}}{at}]" for at in range(size))),
        "coprime lengths": text(*(f"^(.{{{prime}}})+$" for prime in (97, 101, 103, 107, 109, 113))),
        "backtracking": {"properties": {"a" * 60: {}}, "patternProperties": {"^(a|aa)+b": {}}},
    }


def written(rng, value):
    """As JSON, in any order, with any escapes and any usual spacing."""
    indent = rng.choice([None, None, 2, "\t"])

    def character(one):
        units = one.encode("utf-16-be").hex()
        escaped = "".join(
            rf"\u{rng.choice([str.upper, str.lower])(units[at : at + 4])}" for at in range(0, len(units), 4)
        )
        return rng.choice(
            [json.dumps(one, ensure_ascii=False)[1:-1]] * 2 + [escaped] + [r"\/"] * (one == "/")
        )

    def joined(parts, level):
        start = "" if indent is None else "\n" + (indent if indent == "\t" else " " * indent) * level
        return start + (rng.choice([",", ", ", " , "]) + start).join(parts) + start

    def write(value, level):
        if isinstance(value, str):
            return '"' + "".join(map(character, value)) + '"'
        if isinstance(value, list):
            return "[" + joined([write(each, level + 1) for each in value], level) + "]"
        if isinstance(value, dict):
            keys, colon = rng.sample(list(value), len(value)), rng.choice([":", ": ", " : "])
            return (
                "{"
                + joined([write(key, 0) + colon + write(value[key], level + 1) for key in keys], level)
                + "}"
            )
        return json.dumps(value)

    return write(value, 1)
