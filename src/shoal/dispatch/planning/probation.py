"""Ids are free, so a bar stops nobody who takes a new one. Right work is not free.

Where several devices have failed, a device must have done some before chats depend on it. Until then it gets
canaries, which are paid, and for which nothing waits. Its work at other dispatchers counts once the leader
has told of it (market/standings.py).
"""

from collections import OrderedDict
from math import inf

import numpy as np

from shoal.dispatch import limits
from shoal.dispatch.devices.device import ConnectedDevice
from shoal.dispatch.planning.ranking import Members
from shoal.dispatch.rules import Rules
from shoal.dispatch.tables import Flags, Seats


class Spell:
    """A time in which devices have failed, and the right pieces that it asks of others."""

    def __init__(self, forgiven: int, now: float) -> None:
        self.began_at, self.pieces, self._forgiven = now, 0, forgiven
        self.has_lies = False  # Only a network's first counts against the fleet.
        self.drops = self.most_devices = 0  # Of a network: its newcomers' drops, and its size at any of them.

    def on_failure(self, right_pieces: int, growth: int, most: int) -> None:
        if self._forgiven:
            self._forgiven -= 1
        elif self.pieces <= min(right_pieces, most):
            self.pieces = min(max(growth * self.pieces, 1), most)


class Probation:
    """A network's spell is for all its devices. The fleet's is only for those that have joined since."""

    def __init__(self, rules: Rules) -> None:
        self._rules, self._fleets = rules, Spell(0, -inf)
        self._by_network = OrderedDict[str, Spell]()  # The latest last.
        self._devices: dict[str, set[ConnectedDevice]] = {}  # By network, until they leave.

    def on_joined(self, device: ConnectedDevice) -> None:
        self._devices.setdefault(device.domain, set()).add(device)

    def on_left(self, device: ConnectedDevice, now: float) -> None:
        """A late device that stays is judged by its health. A new id would escape that."""
        if device.has_missed_a_call:
            self.on_unanswered(device, now)
        if neighbours := self._devices.get(device.domain):
            neighbours.discard(device)
            if not neighbours:
                del self._devices[device.domain]

    def on_lie(self, device: ConnectedDevice, now: float) -> None:
        rules = self._rules
        if self._is_over(self._fleets, now):
            self._fleets = Spell(rules.networks_forgiven, now)
        networks = self._spell_of(device.domain, now)
        spells, networks.has_lies = [networks] if networks.has_lies else [networks, self._fleets], True
        for spell in spells:
            spell.on_failure(device.right_pieces, rules.probation_growth, rules.most_pieces_after_lies)

    def on_unanswered(self, device: ConnectedDevice, now: float) -> None:
        """Honest devices drop calls as they come and go, but only new ids drop more than one each."""
        growth, most = self._rules.probation_growth, self._rules.most_pieces_after_drops
        if device.right_pieces < most and not device.has_dropped_a_call:
            device.has_dropped_a_call = True
            spell = self._spell_of(device.domain, now)
            spell.drops += 1
            spell.most_devices = max(spell.most_devices, len(self._devices.get(device.domain, ())))
            if spell.drops > spell.most_devices:
                spell.on_failure(device.right_pieces, growth, most)

    def set_aside(self, members: Members, seats: Seats, now: float) -> Flags:
        """Those that get only canaries. A slice that no other serves keeps the one that has done most."""
        self._forget(now)
        by_network = {network: spell.pieces for network, spell in self._by_network.items() if spell.pieces}
        of_newcomers = 0 if self._is_over(self._fleets, now) else self._fleets.pieces
        if not (by_network or of_newcomers):
            return np.zeros(len(members.seats), np.bool_)
        devices = [holder.device for holder in members.holders]
        done = np.array([device.right_pieces for device in devices])
        is_new = np.array([device.joined_at for device in devices]) > self._fleets.began_at
        asked = np.maximum([by_network.get(device.domain, 0) for device in devices], is_new * of_newcomers)
        aside: Flags = done < asked
        handicap_s = seats.handicap_s[members.seats]
        for able in handicap_s == 0, handicap_s < inf:
            offers = members.holds & able[:, None]
            for lacking in np.flatnonzero(offers.any(0) & ~offers[~aside].any(0)):
                aside[np.where(offers[:, lacking], done, -1).argmax()] = False  # Of equals, the earliest.
        return aside

    def _spell_of(self, network: str, now: float) -> Spell:
        self._forget(now)
        return self._by_network.setdefault(network, Spell(1, now))

    def _is_over(self, spell: Spell, now: float) -> bool:
        return now >= spell.began_at + self._rules.probation_s

    def _forget(self, now: float) -> None:
        spells = self._by_network
        while len(spells) > limits.REMEMBERED_DEVICES or (
            spells and self._is_over(next(iter(spells.values())), now)
        ):
            spells.popitem(last=False)
