"""All accounts share the KV of a system prompt that the operator has named, and of nothing after it."""

import random
import subprocess

import openai
import pytest

from shoal.deploy.local import SHOAL
from shoal.engine.rules import Rules
from shoal.model.toy import toy_words
from shoal.text.tokenizer import Text
from tests.engine.fleet import Fleet, Pair
from tests.promises.toys import LAYERS, Reply, toy


def words(count, seed=0):
    return " ".join(random.Random(seed).choices(toy_words(), k=count))


def reply_to(system, user, account, **options):
    messages = [{"role": "system", "content": system}, {"role": "user", "content": user}]
    return Reply(Text(toy()).encode_chat(messages), account=account, **options)


def own_tokens(system):
    text = Text(toy())
    return len(text.encode_rendered(text.render_unfinished([{"role": "system", "content": system}], {})))


def cached(fleet, *chat):
    return fleet.finish(fleet.start(reply_to(*chat))).cached_tokens


@pytest.mark.parametrize("count", [5, *range(56, 66), 150])
def test_another_account_gets_the_named_prompt_and_not_one_token_more(count):
    named, secret = words(count), words(90, seed=1)
    fleet = Fleet(count, lies=0.1, shared_prompts=[named + "\n", words(count // 2)])
    assert cached(fleet, named, secret, "ada") == 0
    assert cached(fleet, named, secret, "bob") == own_tokens(named)
    for account in "cy", "di":
        assert cached(fleet, f"{named} {secret}", "the sea", account) == own_tokens(named)
    assert cached(fleet, named, f"{secret} sea", "bob") > own_tokens(named) + 90


def test_a_right_guess_at_anothers_text_takes_as_long_as_a_wrong_one():
    named, seen = words(100), []
    for secret in words(200, seed=1), words(200, seed=1)[::-1]:
        fleet = Fleet(shared_prompts=[named])
        cached(fleet, named, "the sea", "cy")
        guess = reply_to(named, words(200, seed=1), "bob")
        victim = reply_to(named, secret, "ada")
        victim.prompt = victim.prompt[: len(guess.prompt)]
        fleet.finish(fleet.start(victim), fleet.start(guess))
        seen.append((guess.cached_tokens, guess.waits_s, fleet.rows_asked))
    assert seen[0] == seen[1]
    assert fleet.rows_asked > (LAYERS - 1) * 500


def test_a_part_of_a_named_prompt_and_an_unnamed_one_stay_private():
    fleet = Fleet(shared_prompts=[words(150), words(10**5)])
    for system, account in (words(150), "ada"), (words(149), "bob"), (words(149), "cy"):
        assert cached(fleet, system, "the sea", account) == 0


def test_a_mirror_shares_it_too():
    named = words(100)
    pair = Pair(Fleet(shared_prompts=[named]), Fleet(shared_prompts=[named]))
    for account in "ada", "bob":
        reply = pair.start(reply_to(named, words(9, seed=account), account, max_tokens=40))
        pair.run_to(reply, 10)
        assert pair.take_over(reply) < Rules().tokens_worth_a_copy
    assert cached(pair.successor, named, words(9, seed="ada"), "cy") == own_tokens(named)


@pytest.mark.parametrize("seed", range(4))
def test_many_accounts_in_little_memory_get_exact_replies_and_leave_nothing(seed):
    named, rng = words(80), random.Random(seed)
    fleet = Fleet(seed, kv_bytes=200_000, lies=0.1, shared_prompts=[named])
    replies = []
    for number in range(20):
        replies.append(fleet.start(reply_to(named, words(rng.randint(1, 70), seed=1), f"user {number}")))
        fleet.run(rng.random())
    fleet.finish(*replies)
    assert max(reply.cached_tokens for reply in replies) == own_tokens(named)
    fleet.pass_time(2 * Rules().idle_kept_s)
    assert fleet.metric("kv_bytes") == 0 == cached(fleet, named, "the sea", "ada")


@pytest.mark.cluster
def test_the_setting_reaches_a_clusters_accounts(up):
    named = f'{words(100)}\n"Café" 🐟 the sea'
    cluster = up("--workers", 2, engines=1, shared_prompts=[named])
    messages = [{"role": "system", "content": named}, {"role": "user", "content": words(80, seed=1)}]
    body, counts = {"messages": messages, "seed": 1, "max_tokens": 8}, []
    for account in "ada", "bob":
        options = "--url", cluster.url, "--admin-key", (cluster.folder / "admin.key").read_text().strip()
        key = subprocess.check_output([*SHOAL, "keys", "create", account, *options], text=True).strip()
        with openai.OpenAI(base_url=f"{cluster.url}/v1", api_key=key) as client:
            answer = client.chat.completions.create(model="shoal-toy", **body)
        assert answer.choices[0].message.content == cluster.expected(body).text
        counts.append(answer.usage.prompt_tokens_details.cached_tokens)
    assert counts == [0, own_tokens(named)]
