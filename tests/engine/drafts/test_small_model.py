"""SmolLM2 as a drafter: for itself, for a model with another tokenizer, and in a cluster."""

import asyncio
import re
from types import SimpleNamespace

import pytest

from shoal.engine.drafts.background import ModelDrafter
from shoal.engine.drafts.lookup import Lookup
from shoal.engine.drafts.small_model import Reader, SmallModel
from shoal.engine.drafts.translation import Spelled, Translator
from shoal.importing import import_model
from shoal.model.format import Model
from shoal.text.tokenizer import Text
from tests.clusters import TIMEOUT_S, chat, chat_body, eventually
from tests.promises.toys import toy

pytestmark = pytest.mark.xdist_group("small model")

ALPHABET = "A, B, C, D, E, F, G, H, I, J, K, L, M, N"


@pytest.fixture(scope="module")
def small(tmp_path_factory):
    return SmallModel(
        import_model("HuggingFaceTB/SmolLM2-135M-Instruct", tmp_path_factory.mktemp("small") / "m"), 2
    )


@pytest.fixture(scope="module")
def to_itself(small):
    return Translator(small.model, small.model)


def drafted(small, drafting):
    try:
        read = next(drafting)
        while True:
            read = drafting.send(*small.step([read]))
    except StopIteration as done:
        return [guess.token for guess in done.value]


def test_it_guesses_how_a_text_goes_on(small, to_itself):
    tokens = Text(small.model).encode(ALPHABET)
    reader = Reader(small, to_itself, tokens[:9])
    assert drafted(small, reader.draft(tokens[9:12], 6, 0.01)) == tokens[12:18]
    assert drafted(small, reader.draft(tokens[9:11], 2, 0.01)) == tokens[11:13]
    assert drafted(small, reader.draft(tokens[9:11], 6, 1.0)) == []


def test_it_finishes_a_word_that_is_one_token_in_its_own_vocabulary(small, to_itself):
    encode = Text(small.model).encode
    reader = Reader(small, to_itself, encode("Monday, Tuesday,"))
    assert drafted(small, reader.draft(encode(" Wed"), 1, 0.01)) == encode("nesday")[:1]


def test_of_a_long_chat_it_reads_only_the_end(small, to_itself, monkeypatch):
    monkeypatch.setattr(small, "window", 64)
    tokens = Text(small.model).encode("Some words. " * 5000 + ALPHABET)
    reader = Reader(small, to_itself, tokens[:-9])
    assert next(reader.draft(tokens[-9:-2], 2, 0.01)).cache.capacity <= 64
    assert drafted(small, reader.draft(tokens[-9:-2], 2, 0.01)) == tokens[-2:]


def test_a_prompt_is_put_into_the_drafters_own_template(small):
    messages = [{"role": role, "content": "sea"} for role in ("system", "user", "assistant", "user")]
    translated = Translator(toy(), small.model).prompt(Text(toy()).encode_chat(messages))
    spelled = "".join(map(Translator(small.model, small.model).spell, translated))
    assert re.findall(r"<\|im_start\|>([a-z]+)", spelled) == [
        "system",
        "user",
        "assistant",
        "user",
        "assistant",
    ]


def test_a_guess_bears_the_risk_of_every_piece_that_begins_in_it(to_itself):
    guesses = to_itself.guesses([Spelled("Ġwa", 0.5), Spelled("ter", 0.5), Spelled(",Ġand", 0.8)])
    assert [guess.chance for guess in guesses] == [0.25, 0.8, 0.9]


async def test_a_drafter_that_cannot_load_leaves_lookup(tmp_path, caplog):
    drafter = ModelDrafter(lambda: SmallModel(Model.open(tmp_path), 1), lambda version: toy())
    await eventually(lambda: "the drafter has stopped" in caplog.text)
    assert isinstance(drafter.open(None), Lookup)


async def test_chats_get_their_own_guesses_on_the_event_loop(small):
    drafter, encode = ModelDrafter(lambda: small, lambda version: small.model), Text(small.model).encode
    await eventually(lambda: drafter.working)
    texts, offers = (
        [encode(ALPHABET), encode(" one two three four five six seven eight nine ten")],
        asyncio.Queue(),
    )
    for tokens in texts:
        guesser = drafter.open(SimpleNamespace(version="", prompt=tokens[:-3]))
        guesser.guess(tokens[:-2], 2, 0.01, offers.put_nowait)
    async with asyncio.timeout(TIMEOUT_S):
        offered = [[guess.token for guess in await offers.get()] for _ in texts]
    assert sorted(offered) == sorted(tokens[-2:] for tokens in texts)


@pytest.mark.cluster
async def test_a_cluster_with_a_drafter_gives_the_references_replies(up, small):
    cluster = up("--workers", 2, "--drafter", small.model.files.parent)
    log = cluster.folder / "c0" / "log"
    await eventually(lambda: "the drafter is loaded" in log.read_text())
    for seed in range(4):
        body = chat_body(seed, max_tokens=24, prompt="sea " * 30)
        assert await chat(cluster.url, body) == cluster.expected(body)
    assert "the drafter has stopped" not in log.read_text()
