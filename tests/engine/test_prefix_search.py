"""What an engine tells a front that asks how much of a prompt it has."""

from shoal.engine.rules import Rules
from shoal.model.trunk.kv_cache import PAGE_TOKENS
from shoal.text import page_hashes
from shoal.text.options import PLAIN
from shoal.wire.chat_messages import FindPrefixes
from tests.engine.fleet import Fleet
from tests.engine.test_memory import pages_bytes
from tests.promises.toys import Reply, toy

PROMPT = [token % 200 for token in range(10 * PAGE_TOKENS + 5)]


class Asker(list):
    send = list.append
    __hash__ = object.__hash__


def match(fleet, prompt, account="ann", version=None):
    first = page_hashes.first_hash(version or toy().version, account, prompt, PLAIN)
    hashes = page_hashes.extend([first], prompt, len(prompt) // PAGE_TOKENS)[1:]
    fleet.engine.handle(asker := Asker(), FindPrefixes(7, [page_hashes.pack_tags(hashes)]), fleet.now)
    return asker[0].matches.get(0)


def test_it_follows_a_prompt_from_the_queue_until_its_last_page_is_gone():
    fleet = Fleet(kv_bytes=pages_bytes(12))
    assert match(fleet, PROMPT) is None
    replies = [fleet.start(Reply(PROMPT, 2, seed, account="ann")) for seed in range(2)]
    assert match(fleet, PROMPT) == (10, 2)
    fleet.finish(*replies)
    assert match(fleet, PROMPT + [1] * 200) == (10, 0)
    assert match(fleet, PROMPT[:300] + [1] * 400) == (4, 0)
    fleet.finish(fleet.start(Reply([9] * 300, 2)))
    pages, _ = match(fleet, PROMPT)
    assert 0 < pages < 10
    again = fleet.finish(fleet.start(Reply(PROMPT, 2, 9, account="ann")))
    assert 0 <= again.cached_tokens - pages * PAGE_TOKENS <= PAGE_TOKENS
    fleet.pass_time(2 * Rules().idle_kept_s)
    prefixes = fleet.engine._chats.pages.prefixes
    assert match(fleet, PROMPT) is None and not (prefixes._expected or prefixes._tags)


def test_it_tells_nothing_of_another_account_or_version():
    fleet = Fleet()
    reply = fleet.start(Reply(PROMPT, 2, account="ann"))
    for _ in range(2):
        assert match(fleet, PROMPT)
        assert match(fleet, PROMPT, "bob") is match(fleet, PROMPT, version="another") is None
        fleet.finish(reply)
