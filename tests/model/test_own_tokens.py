"""Each token is the model's draw or its likeliest, or the reply is refused.

The model is random: it wavers between valid and broken answers. Nothing here judges what a text means.
"""

import collections
import json
import random

import jsonschema
import numpy as np
import pytest

from shoal.model.trunk.sampling import sample_numpy
from shoal.reference import generate
from shoal.text.constraints import Constraint
from shoal.text.facts import ValueRefused
from shoal.text.grammar import Vocabulary
from shoal.text.request import Resolved
from shoal.text.transcript import Transcript
from tests.model.grammars import spelled
from tests.model.test_facts import _drawn, closed, held_to
from tests.model.test_words_and_calls import DIALECTS, offering, split
from tests.promises.toys import reference, toy


def some_request(rng, dialect):
    """Its options, its schemas by tool, and texts that a model might answer with."""
    drawn = {name: _drawn(rng, rng.randrange(2)) for name in ("", "give", "note")}
    schemas = {name: closed(a=schema) for name, (schema, _) in drawn.items()}
    (_, content), *calls = [(name, json.dumps({"a": value})) for name, (_, value) in drawn.items()]
    contents = [content, f"```json\n{content}\n```", content[:-1] + ",}"]
    written = [dialect.write(some, str) + rng.choice(["", " So."]) for some in (calls, calls[:1], calls[1:])]
    tools = {name: schemas[name] for name in ("give", "note")[: rng.randint(1, 2)]}
    options, texts = rng.choice(
        [
            (held_to(schemas[""]), contents),
            (offering(dialect, tools=tools), written),
            (offering(dialect, "required", tools=tools), written),
            (offering(dialect, schema=schemas[""], tools=tools), contents + written),
        ]
    )
    text, at = texts[0], rng.randrange(len(texts[0]))
    return (
        options,
        schemas,
        [*texts, "No.", f"So: {text}", text[:at] + rng.choice('0",]}<x ') + text[at + rng.randrange(2) :]],
    )


def outcome(vocabulary, dialect, seed):
    def logits_after(tokens, first):
        logits = noise.random(vocabulary.model.manifest.architecture.vocab, "f4")
        for wish in wishes + [opened] * (first > len("No.")):
            if wish[:first] == tokens[1:]:
                logits[wish[first]] = 30 + noise.random()
        all_logits.append(logits.copy())
        yield logits

    rng, noise, all_logits = random.Random(seed), np.random.default_rng(seed), []
    (options, schemas, texts), temperature = some_request(rng, dialect), float(seed % 2)
    ends = vocabulary.end_tokens(options)
    wishes, opened = [spelled(text) + ends for text in texts], spelled("No." + texts[0]) + ends
    constraint = Constraint.unpack(options.grammar)
    resolved = Resolved([5], temperature, 1.0, 900, [], seed, options, constraint.markup)
    try:
        generated = generate(vocabulary, resolved, logits_after, Transcript(vocabulary, resolved))
    except ValueRefused:
        return "refused"
    assert len(all_logits) == len(generated.tokens)  # No pass is made in vain.
    for at, (token, logits) in enumerate(zip(generated.tokens, all_logits, strict=True), 1):
        assert token in (logits.argmax(), sample_numpy(logits, seed, at, temperature, 1.0)), seed
    content, calls = split(generated.answer)
    assert calls or not constraint.requires_call
    for name, text in calls or [("", content)] * bool(constraint.content):
        jsonschema.validate(json.loads(text), schemas[name])
    return "own"


@pytest.mark.parametrize("number", range(len(DIALECTS)))
def test_a_reply_has_only_the_models_own_tokens_and_meets_its_schemas(monkeypatch, number):
    monkeypatch.setattr(Vocabulary, "means_values", True)
    vocabulary, seeds = reference(toy()).vocabulary, range(100 * number, 100 * number + 100)
    outcomes = collections.Counter(outcome(vocabulary, DIALECTS[number], seed) for seed in seeds)
    assert min(outcomes["own"], outcomes["refused"]) >= 20
