"""Most reports say only what has changed, and each watcher still knows what it acts on."""

import random
from unittest import mock

import msgspec
from msgspec.structs import asdict

from shoal.engine.watchers import UNHURRIED_AT_FRONTS, UNHURRIED_ELSEWHERE, WHOLE_REPORTS, Watchers
from shoal.wire.chat_messages import Changes, GossipMessage, Load, Watch


class Watcher:
    def __init__(self, watch):
        self.watch, self.wholes = watch, 0

    def send(self, message):
        message = msgspec.msgpack.decode(msgspec.msgpack.encode(message), type=Load | Changes)
        self.wholes += isinstance(message, Load)
        self.load = message if isinstance(message, Load) else message.applied_to(self.load)

    def knows(self, load):
        unhurried = UNHURRIED_AT_FRONTS if self.watch.gossip else UNHURRIED_ELSEWHERE
        stale = {name for name, value in asdict(load).items() if getattr(self.load, name) != value}
        return stale <= (unhurried if self.watch.takes_changes else set())


def test_watchers_that_come_at_any_time_know_each_report():
    def any_load():
        versions = rng.sample("ab", rng.randrange(3))
        context, layer_s = dict.fromkeys(versions, 9), [rng.random()]
        return Load(rng.randrange(2), 5, versions, context, waiting=rng.randrange(2), layer_s=layer_s)

    rng, watchers = random.Random(1), Watchers()
    for _ in range(60):
        new = Watcher(Watch(rng.random() < 0.5, takes_changes=rng.random() < 0.8))
        watchers.add(new, new.watch, any_load())
        watchers.report(load := any_load())
        assert all(watcher.knows(load) for watcher in watchers.watches)


def test_whole_loads_go_to_a_few_at_a_time_and_to_each_in_turn():
    watchers, everybody = Watchers(), [Watcher(Watch(takes_changes=True)) for _ in range(10 * WHOLE_REPORTS)]
    for watcher in everybody:
        watchers.add(watcher, watcher.watch, Load(0, 0, []))
    for _ in range(11):
        watchers.report(Load(0, 0, []))
    assert {watcher.wholes for watcher in everybody} == {3}


def test_gossip_for_one_front_goes_to_no_other():
    watchers, links = Watchers(), {name: mock.Mock() for name in ("one", "two")}
    for name, link in links.items():
        watchers.add(link, Watch(front=name), Load(0, 0, []))
    watchers.pass_on(for_one := GossipMessage(b"", "one"))
    watchers.pass_on(for_all := GossipMessage(b""))
    heard = [[call.args[0] for call in link.send.call_args_list[1:]] for link in links.values()]
    assert heard == [[for_one, for_all], [for_all]]


def test_changes_name_fields_by_their_places():
    assert Changes({0: 7}).applied_to(Load(0, 3, [])) == Load(7, 3, [])
