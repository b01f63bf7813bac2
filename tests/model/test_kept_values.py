"""Whatever a model wants, and whatever it writes when pushed, its facts are kept or the reply is refused."""

import json
import random
import re

import jsonschema
import numpy as np
import pytest

from shoal.reference import generate
from shoal.text.dialect import LISTED, TAGGED
from shoal.text.facts import ValueRefused
from shoal.text.request import Resolved
from shoal.text.transcript import Transcript
from tests.model import grammars
from tests.model.test_facts import DOSE, INTEGER, NUMBER, PIECES, TEXT, calling, held_to, merging

SCALARS = [
    (INTEGER, [2, 7, 65, 650, -65, 1200]),
    (DOSE, [5, 50, 65, 500]),
    (NUMBER, [0.5, 6.5, 2, 1200]),
    ({"type": "boolean"}, [True, False]),
    ({"type": ["integer", "null"]}, [None, 7]),
    (TEXT, ["Ann", "Bob", "Zoë", "Zoé", "65", "a b"]),
    (TEXT | {"maxLength": 3}, ["Ann", "An", "Bob"]),
    ({"enum": ["Australia", "Mali", "9600"]}, ["Australia", "Mali", "9600"]),
]
ANY_SCALAR = [value for _, values in SCALARS for value in values] + ["Austria", "Anna", 960, 2.5]
KEYS, OTHER_KEYS = ["mg", "day", "first_name"], ["dose", "note"]


class Members(list):
    """An object's, where a key may come twice."""


class Garbled(str):
    """Text that no single value stands for."""


def some_schema(rng, depth):
    """With a function that draws a value that meets it."""
    kind = rng.choice(["scalar", *["list", "object", "object"] * depth])
    if kind == "scalar":
        schema, values = rng.choice(SCALARS)
        return schema, lambda: rng.choice(values)
    if kind == "list":
        (item, draw), least = some_schema(rng, depth - 1), rng.randrange(2)
        schema = {"type": "array", "items": item, "minItems": least, "maxItems": 3}
        return schema, lambda: [draw() for _ in range(rng.randint(least, 3))]
    fields = {key: some_schema(rng, depth - 1) for key in rng.sample(KEYS, rng.randint(1, 2))}
    required = [key for key in fields if rng.random() < 0.7]
    schema = {"type": "object", "properties": {key: each for key, (each, _) in fields.items()}}
    schema |= {"required": required} | rng.choice([{}, {"additionalProperties": False}])
    return schema, lambda: Members(
        (key, draw()) for key, (_, draw) in fields.items() if key in required or rng.random() < 0.7
    )


def expert_output(rng, value, other):
    """The value, with a few parts of the other."""
    if isinstance(value, Members):
        return Members((key, expert_output(rng, each, dict(other).get(key, each))) for key, each in value)
    if rng.random() < 0.15:
        return other if isinstance(value, list) or rng.random() < 0.5 else rng.choice(ANY_SCALAR)
    if isinstance(value, list):
        return [expert_output(rng, each, rng.choice(other or value)) for each in value]
    return value


def misshapen(rng, value):
    if isinstance(value, Members):
        spellings = str, str, str, str.upper, lambda key: key.title().replace("_", "")
        value = Members((rng.choice(spellings)(key), misshapen(rng, each)) for key, each in value)
        if value and rng.random() < 0.15:
            value[0] = rng.choice(OTHER_KEYS), value[0][1]
        if rng.random() < 0.2:
            key = rng.choice(OTHER_KEYS + [key for key, _ in value])
            value.insert(rng.randint(0, len(value)), (key, rng.choice(ANY_SCALAR)))
    elif isinstance(value, list):
        value = [misshapen(rng, each) for each in value]
    elif type(value) is int and rng.random() < 0.1:
        return Garbled(f"{value}{rng.choice([' million', '/2', '%', ' or 9', chr(10) + '+ 6', ' 000'])}")
    if rng.random() > 0.15:
        return value
    if isinstance(value, list) and len(value) == 1:
        return value[0][1] if isinstance(value, Members) else value[0]
    return rng.choice([[value], Members([("value", value)])])


def spelled(rng, value, slips):
    if isinstance(value, Members):
        return f"{{{', '.join(f'{json.dumps(key)}: {spelled(rng, each, slips)}' for key, each in value)}}}"
    if isinstance(value, list):
        return f"[{', '.join(spelled(rng, each, slips) for each in value)}]"
    text = value if isinstance(value, Garbled) else json.dumps(value, ensure_ascii=False)
    if rng.random() >= slips or value is None:
        return text
    return f"'{value}'" if isinstance(value, str) else f'"{text}"'


def follow_script(options, texts, rng):
    """A model that wants the first text, or else the second. Off both, it closes what it can, or babbles."""

    def logits(tokens, first):
        wishes, reply = noise.random(vocabulary.model.manifest.architecture.vocab, "f4"), tokens[1:]
        wishes[[end, *grammars.spelled('"]}')]] += 1
        for logit, script in zip([30, 60], reversed(scripts), strict=True):
            if script[: len(reply)] == reply:
                wishes[script[len(reply)]] = logit
        yield wishes

    def token_of(piece):
        return [PIECES.index(piece)] if piece in PIECES else grammars.spelled(piece)

    vocabulary, noise = merging().vocabulary, np.random.default_rng(rng.randrange(2**32))
    (end,), merged = vocabulary.end_tokens(options), map(re.escape, rng.choice([[], PIECES]))
    pieces = re.compile("|".join([*merged, "."]), re.DOTALL)
    scripts = [[token for each in pieces.findall(text) for token in token_of(each)] + [end] for text in texts]
    resolved = Resolved([50], 0.0, 1.0, 2000, [], 1, options)
    return generate(vocabulary, resolved, logits, Transcript(vocabulary, resolved)).text


def reply_to(rng, schema, first, second):
    """As content, as a call, or as a call whose arguments come before its name."""
    way = rng.choice(["content", "call", "unnamed"]) if first[0] == second[0] == "{" else "content"
    if way == "content":
        return json.loads(follow_script(held_to(schema), [first, second], rng))
    if way == "call":
        texts = [TAGGED.write([("give", each)], str) for each in (first, second)]
        text = follow_script(calling(TAGGED, give=schema), texts, rng)
    else:
        start = f'<tool_call>[{{"arguments": {first}, "name": "give"'
        texts = [f"{start}}}]", f'{start}, "arguments": {second}}}]']
        text = follow_script(calling(LISTED, give=schema, givers=schema), texts, rng)
    return json.JSONDecoder().raw_decode(text, text.index("{"))[0]["arguments"]


def is_valid(text, schema):
    def once_each(members):
        if len(dict(members)) < len(members):
            raise ValueError("a key is repeated")
        return dict(members)

    try:
        return jsonschema.Draft202012Validator(schema).is_valid(json.loads(text, object_pairs_hook=once_each))
    except ValueError:
        return False


def outcome(seed):
    rng = random.Random(seed)
    schema, draw = some_schema(rng, rng.randrange(3))
    valid = draw()
    wanted = misshapen(rng, expert_output(rng, valid, draw()))
    first, second = spelled(rng, wanted, 0.2), spelled(rng, valid, 0)
    try:
        answer = reply_to(rng, schema, first, second)
    except ValueRefused as refusal:
        assert first != second and "it must be" in str(refusal)
        assert not is_valid(first, schema), (seed, first, schema)
        return "refused"
    jsonschema.Draft202012Validator(schema).validate(answer)
    assert json.loads(first) == answer, (seed, first, answer, schema)
    return "same"


@pytest.mark.parametrize("group", range(4))
def test_an_answer_has_the_facts_that_the_model_wanted_or_is_refused(monkeypatch, group):
    monkeypatch.setattr("shoal.text.grammar.Vocabulary.means_values", True)
    outcomes = list(map(outcome, range(100 * group, 100 * group + 100)))
    assert min(map(outcomes.count, ["same", "refused"])) >= 10
