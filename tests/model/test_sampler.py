"""The sampler's options, against transformers' own, and its independence of how it got to a position."""

import contextlib
import json
import random

import numpy as np
import pytest
import torch
import transformers
from pydantic import BaseModel, ConfigDict, Field

from shoal.api.request import parse_request
from shoal.model.toy import make_toy
from shoal.model.trunk.sampling import FIRST_DIGEST, chain, sample, sample_numpy
from shoal.text.facts import ValueRefused
from shoal.text.grammar import Vocabulary
from shoal.text.options import Options
from shoal.text.request import resolve_batch
from shoal.text.sampler import Sampler
from shoal.text.scores import score

PROMPT, REPLY = [5, 6, 7], [7, 8, 8, 8]


class Fish(BaseModel):
    model_config = ConfigDict(extra="forbid", strict=True)
    name: str = Field(max_length=12)
    fins: int = Field(ge=1, le=9)
    young: list["Fish"] = Field(max_length=1)


@pytest.fixture(scope="module")
def vocabulary(tmp_path_factory):
    return Vocabulary(make_toy(tmp_path_factory.mktemp("toy"), layers=1))


def noise(vocabulary, seed):
    return np.random.default_rng(seed).normal(0, 2, vocabulary.model.manifest.architecture.vocab).astype("f4")


def steered(vocabulary, logits, temperature=1.0, **options):
    """The logits that the draw is made from."""
    seen = []
    draw = lambda row, *_: seen.append(row) or 0  # noqa: E731
    sampler = Sampler(vocabulary, len(PROMPT), 1, temperature, 1.0, Options(**options).pack(), draw)
    pick = sampler.pick(logits, [*PROMPT, *REPLY, 9, 9], len(PROMPT + REPLY), FIRST_DIGEST)
    assert pick.digest == chain(FIRST_DIGEST, logits)
    return seen[0]


@pytest.mark.parametrize("seed", range(10))
@pytest.mark.parametrize(
    ("options", "theirs"),
    [
        ({"top_k": 7}, transformers.TopKLogitsWarper(7)),
        ({"top_k": 10**6}, transformers.TopKLogitsWarper(10**6)),
        ({"repetition_penalty": 1.3}, transformers.RepetitionPenaltyLogitsProcessor(1.3)),
    ],
)
def test_options_equal_those_of_transformers(vocabulary, options, theirs, seed):
    logits = noise(vocabulary, seed)
    expected = theirs(torch.tensor([PROMPT + REPLY]), torch.tensor(logits)[None])[0].numpy()
    assert np.array_equal(steered(vocabulary, logits, **options), expected)


@pytest.mark.parametrize("temperature", [0.5, 1.0, 2.0])
def test_min_p_keeps_what_is_likely_enough_at_the_temperature(vocabulary, temperature):
    logits = noise(vocabulary, 1)
    shares = np.exp((logits - logits.max()) / temperature)
    kept = np.isfinite(steered(vocabulary, logits, temperature, min_p=0.1))
    assert kept[shares > 0.101].all() and not kept[shares < 0.099].any()


def test_biases_add_and_penalties_count_only_the_reply(vocabulary):
    logits = np.zeros_like(noise(vocabulary, 0))
    changed = steered(vocabulary, logits, frequency_penalty=0.5, presence_penalty=1, logit_bias=((2, -3.0),))
    assert {int(token): changed[token] for token in np.flatnonzero(changed)} == {2: -3, 7: -1.5, 8: -2.5}
    assert not logits.any()


@pytest.mark.parametrize("scale", [0.01, 1, 30])
def test_scores_are_the_log_softmax(vocabulary, scale):
    logits = noise(vocabulary, 2) * np.float32(scale)
    expected = torch.tensor(logits, dtype=torch.float64).log_softmax(0)
    scores = score(logits, 3, 5)
    assert scores.logprob == pytest.approx(expected[3].item(), abs=1e-8)
    assert dict(scores.likeliest) == pytest.approx(
        {int(i): expected[i].item() for i in expected.topk(5)[1]}, abs=1e-8
    )


@pytest.mark.parametrize("seed", range(20))
def test_a_schema_is_met_whatever_was_drafted_or_rolled_back(vocabulary, seed):
    body = {
        "prompt": PROMPT,
        "response_format": {"type": "json_schema", "json_schema": {"schema": Fish.model_json_schema()}},
        **{"top_k": 200, "min_p": 0.001, "repetition_penalty": 1.1, "frequency_penalty": 0.1, "logprobs": 2},
    }
    (resolved,) = resolve_batch(parse_request(json.dumps(body).encode(), "completion"), vocabulary)

    def new_sampler(draw):
        return Sampler(vocabulary, len(PROMPT), seed, 1.5, 0.95, resolved.options.pack(), draw)

    rng, used, tokens = random.Random(seed), new_sampler(sample), PROMPT.copy()
    while not used.ends(tokens[-1], len(tokens) - 1):
        logits = noise(vocabulary, [seed, len(tokens)])
        detour = tokens[: rng.randint(len(PROMPT), len(tokens))] + rng.choices(range(len(logits)), k=2)
        with contextlib.suppress(ValueRefused):
            used.pick(logits, detour, len(detour), b"")
        pick = used.pick(logits, tokens, len(tokens), b"")
        assert pick == new_sampler(sample_numpy).pick(logits, tokens, len(tokens), b"")
        tokens.append(pick.token)
    Fish.model_validate_json(vocabulary.text.show(tokens[len(PROMPT) : -1]))
