"""The log's rules on random histories, with no store and no disk."""

import copy
import random
from dataclasses import dataclass, field

import msgspec
import pytest

from shoal.cluster.bans import Bans
from shoal.cluster.endings.entries import Entry, KeyEnded, Latest, Listed, Page, Rebound, ordered
from shoal.store import keys

NAMES, HOLDERS = "xyz", ["id/1", "id/2", "id/3"]


@dataclass
class Stored:
    begun: int = 0
    is_trial: bool = False
    head: Page = field(default_factory=Page)
    log: list = field(default_factory=list)
    bans: Bans = field(default_factory=Bans)
    accounts: dict = field(default_factory=dict)

    def append(self, entry):
        self.head = self.head.followed_by([entry], self.begun, self.is_trial)
        self.log.append(self.head.entries[-1])
        return self.log[-1]

    def apply(self, entries):
        entries = [each for each in entries if each.counts_in(self.is_trial)]
        self.bans = ordered(self.bans, entries)
        for entry in entries:
            if isinstance(entry.act, KeyEnded) and (value := self.accounts.get(entry.act.account)):
                self.accounts[entry.act.account] = keys.ended(value, entry.stamp, by_operator=True)

    def act(self, rng):
        """Returns its subject, and what must be true of that from now on."""
        name, kind = rng.choice(NAMES), rng.choice(["ban", "key", "rebind"])
        if kind == "ban":
            self.apply([self.append(Entry(Listed("blanked", name, holds := rng.random() < 0.5)))])
            return (kind, name), holds
        if kind == "rebind":
            old = next(iter(self.bans.rebound), HOLDERS[0])
            self.apply([self.append(Entry(Rebound(old, new := rng.choice(HOLDERS))))])
            return (kind, ""), new
        key = rng.choice([None, rng.randbytes(8).hex()])
        since = self.append(Entry(KeyEnded(name))).stamp
        self.accounts[name] = msgspec.json.encode({"key_hash": key, "since": since})
        return (kind, name), key

    def key_of(self, name):
        return msgspec.json.decode(self.accounts.get(name, b"{}")).get("key_hash")


@pytest.mark.parametrize("seed", range(200))
def test_the_last_act_holds_whatever_folders_come_in_whatever_order(seed):
    rng, store, truth = random.Random(seed), Stored(), {}
    folders, backups, unmet, live_keys = [[], [], []], [Stored()], [], {}
    for _ in range(150):
        which = rng.randrange(3)
        match rng.choices(
            ["act", "backup", "restore", "meet", "copy", "compact", "trial"], [8, 1, 1, 3, 1, 1, 1]
        ):
            case ["act"]:
                subject, truth[subject] = store.act(rng)
                folders[which].append(store.log[-1])  # No other folder need ever have it.
                if subject[0] == "key":
                    live_keys[subject[1]] = truth[subject]
            case ["backup"]:
                backups.append(copy.deepcopy(store))
            case ["restore"]:
                begun, store = store.begun + rng.randint(1, 3), copy.deepcopy(rng.choice(backups))
                store.begun, unmet = begun, rng.sample(range(3), 3) * 2
                live_keys = {name: store.key_of(name) for name in NAMES}
            case ["meet"] if unmet:
                its = folders[unmet.pop()]
                store.apply(rng.sample(its, len(its)))
                for entry in set(its) - set(store.log):
                    if entry.counts_in(is_trial=False):
                        assert store.append(entry) == entry
            case ["copy"]:
                folders[which] += store.log
            case ["compact"]:
                folders[which] = list(Latest(folders[which]))
            case ["trial"]:
                trial = copy.deepcopy(rng.choice(backups))
                trial.begun, trial.is_trial = 10**6, True
                trial.act(rng)
                folders[which].append(trial.log[-1])
        for (kind, name), value in () if unmet else truth.items():
            if kind == "ban":
                assert (name in store.bans.blanked) == value
            elif kind == "rebind":
                assert list(store.bans.rebound) == [value] and value not in store.bans.devices
            else:  # A restore loses a key that is newer than its backup, and ends no other good one.
                assert store.key_of(name) == (value if live_keys[name] == value else None)


def test_bans_from_before_the_log_get_entries_once_and_so_do_their_lifts():
    old = Latest(Latest().unlogged(Bans(blanked=frozenset("ab")), ["eve"]))
    now = Bans(blanked=frozenset("bc"))
    latest = Latest([*old, *old.unlogged(now, ["eve"])])
    assert not latest.unlogged(now, ["eve"])
    for first, second in (old, latest), (latest, old):
        assert ordered(ordered(Bans(blanked=frozenset("a")), first), second).blanked == now.blanked


def test_an_order_that_is_appended_but_not_yet_applied_is_not_contradicted():
    entries = (
        Page().followed_by([Entry(Listed("blanked", name, name == "a")) for name in "ab"], 0, False).entries
    )
    assert not Latest(entries).unlogged(Bans(blanked=frozenset("b")), [])
