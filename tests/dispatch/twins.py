"""The dispatcher's kernels in plain Python. _kernels.pyi says what each does. None checks its arguments.

They keep C's order of floating-point operations, so that the two agree to the bit.
"""

from itertools import groupby
from math import inf
from operator import itemgetter
from types import SimpleNamespace

import numpy as np

from shoal.dispatch.tables import ITEM, Fate
from shoal.model.experts.work import COUNT, HEADER, PICK, PROOFS, SUMS

SHORTEST_S = 1e-6


def bits(mask):
    return [at for at in range(64) if int(mask) >> at & 1]


def mask_of(picks):
    return sum(1 << at for at in picks)


def read_items(packed):
    return np.frombuffer(packed, ITEM).tolist()


def write_items(items):
    return np.array(items, ITEM).tobytes()


def clear(masks, row, picks):
    masks[row] = int(masks[row]) & ~picks


def bind_tables(tables):
    return tables


def bind_pool(pool, lineup, layer, rules):
    return SimpleNamespace(
        **(vars(rules) | vars(layer) | vars(lineup) | vars(pool)), most_proofs=pool.most_proofs
    )


def _pick_bytes(pool, data, offset, pick):
    start = offset + pool.input_bytes + COUNT.size + pick * PICK.size
    return data[start : start + PICK.size]


def load(tables, pool, head, data, order, wanted):
    rows, every_pick = tables.rows, mask_of(range(pool.top_k))
    offsets = range(0, len(data), pool.row_bytes)
    for row, offset in enumerate(offsets, head):
        for pick in range(pool.top_k):
            expert, _ = PICK.unpack(_pick_bytes(pool, data, offset, pick))
            rows.slices[row, pick] = pool.slice_of[expert]
            pool.asked[pool.slice_of[expert]] += wanted
        rows.data[row], rows.offset[row], rows.head[row] = data, offset, head
        rows.pool[row], rows.order[row] = pool.number, order
        rows.unproved[row], rows.queued[row] = every_pick, 0
        for masks in rows.unplaced, rows.unsummed, rows.unasked, rows.unchecked:
            masks[row] = every_pick * wanted
    rows.unsummed_rows[head] = len(offsets)


def _is_call(calls, slot, seat, number):
    return slot < calls.size and calls.seat[slot] == seat and calls.number[slot] == number


def write_call(tables, pool, call, seat, wants, items, is_reply, now):
    rows, calls, seats, items = tables.rows, tables.calls, tables.seats, read_items(items)
    work, experts = b"", []
    for row, picks in items:
        data, offset = rows.data[row], rows.offset[row]
        chosen = [_pick_bytes(pool, data, offset, pick) for pick in bits(picks)]
        work += data[offset : offset + pool.input_bytes] + COUNT.pack(len(chosen)) + b"".join(chosen)
        experts += [PICK.unpack(each)[0] for each in chosen]
        if wants == SUMS:
            rows.queued[row] |= rows.unasked[row] & rows.unproved[row] & np.uint64(picks)
            clear(rows.unasked, row, picks)
    pieces, different = len(experts), len(set(experts))
    compute_s = (different + (pieces - different) * pool.repeated_expert_cost) * seats.expert_s[seat]
    send_s = bool(wants & SUMS) * len(items) * seats.sum_s[seat]
    send_s += bool(wants & PROOFS) * pieces * seats.proof_s[seat]
    calls.compute_s[call], calls.send_s[call] = compute_s, send_s
    calls.pieces[call], calls.wants[call], calls.fate[call] = pieces, wants, Fate.OWED
    _book(seats, calls, call, seat, pool.least_slack_s, now)
    pool.booked[int(wants == PROOFS)] += max(compute_s, send_s) / max(
        seats.proof_s[seat], seats.expert_s[seat]
    )
    if is_reply:
        seats.short_until[seat] = seats.replies_until[seat] = (
            now + pool.short_batch_trips * seats.trip_s[seat]
        )
    header = HEADER.pack(len(items), pieces, pool.floor, wants)
    return header + work, pieces, calls.number[call], calls.overdue_at[call]


def _book(seats, calls, call, seat, least_slack_s, now):
    cpu_at = seats.cpu_at[seat] = calls.cpu_done_at[call] = (
        max(seats.cpu_at[seat], now) + calls.compute_s[call]
    )
    is_hidden = seats.uplink_at[seat] > cpu_at
    seats.uplink_at[seat] = max(seats.uplink_at[seat], cpu_at) + calls.send_s[call]
    expected_s = calls.expected_s[call] = seats.uplink_at[seat] + seats.trip_s[seat] - now
    calls.cpu_share[call] = 0 if is_hidden else (cpu_at - now) / expected_s
    calls.overdue_at[call] = now + expected_s + max(seats.slack[seat] * expected_s, least_slack_s)
    calls.sent_at[call] = seats.called_at[seat] = now
    if _is_call(calls, seats.latest_call[seat], seat, seats.booked[seat]):
        calls.later_call[seats.latest_call[seat]] = call
    seats.latest_call[seat] = call
    seats.booked[seat] += 1
    calls.seat[call], calls.number[call] = seat, seats.booked[seat]
    calls.in_flight[call] = seats.booked[seat] - seats.answered[seat]


def note_answer(tables, call, now):
    calls, seats = tables.calls, tables.seats
    seat, number = calls.seat[call], calls.number[call]
    seats.heard_at[seat], calls.overdue_at[call] = now, inf
    calls.took_s[call] = max(now - calls.sent_at[call], SHORTEST_S)
    if number <= seats.answered[seat]:
        return False
    seats.answered[seat] = number
    uplink_at = now - seats.trip_s[seat]
    cpu_at = uplink_at - calls.send_s[call]
    if not calls.cpu_share[call]:
        cpu_at = min(cpu_at, calls.cpu_done_at[call])
    while _is_call(calls, call := calls.later_call[call], seat, number := number + 1):
        cpu_at = max(cpu_at, calls.sent_at[call]) + calls.compute_s[call]
        uplink_at = max(uplink_at, cpu_at) + calls.send_s[call]
    seats.cpu_at[seat], seats.uplink_at[seat] = cpu_at, uplink_at
    return True


def note_proofs(tables, items, terms):
    rows, terms, any_new = tables.rows, iter(terms), False
    for row, picks in read_items(items):
        for pick in bits(picks):
            rows.terms[row, pick] = next(terms)
        any_new |= bool(int(rows.unproved[row]) & picks)
        clear(rows.unproved, row, picks)
        clear(rows.queued, row, picks)
    return any_new


def note_sums(tables, call, first_sum, items, parts, usable):
    rows, sums, items = tables.rows, tables.sums, read_items(items)
    heads, any_used, any_lacking = [], False, False
    for slot, ((row, picks), (vector, fingerprint)) in enumerate(zip(items, parts, strict=True), first_sum):
        used = usable and not picks & ~int(rows.unsummed[row])
        sums.row[slot], sums.picks[slot], sums.call[slot] = row, picks, call
        sums.fingerprint[slot], sums.used[slot] = fingerprint, used
        if used:
            rows.parts[row, bits(picks)[0]] = vector
            clear(rows.unsummed, row, picks)
            clear(rows.unplaced, row, picks)
            if not rows.unsummed[row]:
                head = rows.head[row]
                rows.unsummed_rows[head] -= 1
                heads += [head] * int(rows.unsummed_rows[head] == 0)
        any_used |= used
        any_lacking |= bool(int(rows.unsummed[row]) & picks)
    tables.calls.unjudged_sums[call] = len(items)
    return heads, any_used, any_lacking


class Holder:
    """A copy of a holder's seat, for one scan. What it is given is booked only here."""

    def __init__(self, tables, pool, place, long_units, now):
        self.place, self.seat, self.holds = place, pool.seats[place], pool.holds[place]
        for name in (
            "trip_s",
            "sum_s",
            "proof_s",
            "expert_s",
            "handicap_s",
            "cpu_at",
            "uplink_at",
            "next_door",
        ):
            setattr(self, name, getattr(tables.seats, name).item(self.seat))
        self.is_short = bool(now < tables.seats.short_until[self.seat])
        unit_s = max(self.trip_s + self.proof_s + self.expert_s, pool.least_unit_s)
        self.batch_s = min(unit_s * (pool.short_batch_units if self.is_short else long_units), pool.batch_s)
        self.items, self.planned, self.room_s, self._pool, self._now = [], 0, 0.0, pool, now

    @property
    def queue_s(self):
        return max(self.cpu_at, self.uplink_at) - self._now

    @property
    def is_free(self):
        return self.queue_s < self.batch_s / 2

    @property
    def joins_freely(self):
        return self.next_door and 0 < self.planned <= self._pool.max_pieces - self._pool.top_k

    def held(self, picks):
        """Picks are a dict here, from each to its slice."""
        return [pick for pick, its_slice in picks.items() if self.holds[its_slice]]

    def finish_s(self, pieces):
        if self.joins_freely:
            return 0.0
        before_s = self._sent_from(pieces) - self._now
        passed_on_s = self._pool.queue_weight * (before_s - pieces * self.expert_s)
        return before_s + passed_on_s + self.sum_s + self.trip_s + self.handicap_s

    def give(self, row, picks):
        self.items.append((row, mask_of(picks)))
        self.uplink_at = self._sent_from(len(picks)) + self.sum_s
        self.cpu_at = max(self.cpu_at, self._now) + len(picks) * self.expert_s
        self.planned += len(picks)

    def calls(self):
        batches = []
        for item in self.items:
            if not batches or sum(p.bit_count() for _, p in [*batches[-1], item]) > self._pool.max_pieces:
                batches.append([])
            batches[-1].append(item)
        return [(self.place, write_items(batch)) for batch in batches]

    def _sent_from(self, pieces):
        if self.planned:
            return self.uplink_at + pieces * self.expert_s
        return max(max(self.cpu_at, self._now) + pieces * self.expert_s, self.uplink_at)


def _picks(tables, masks, row):
    return {pick: tables.rows.slices.item(row, pick) for pick in bits(masks[row])}


def _cover_row(pool, holders, row, picks):
    candidates, earliest, deadline_s = [], dict.fromkeys(picks, (inf, None)), inf
    for holder in holders:
        if pool.idle_s[holder.place] > deadline_s:
            break
        is_full = holder.queue_s > pool.longest_queue_units * pool.unit_s and not holder.joins_freely
        if holder.handicap_s < inf and not is_full:
            candidates.append(holder)
            for pick in holder.held(picks):
                takes_s = holder.finish_s(list(picks.values()).count(picks[pick]))
                if takes_s < earliest[pick][0]:
                    earliest[pick] = takes_s, holder
            deadline_s = max(0.0, pool.deadline_stretch * max(takes_s for takes_s, _ in earliest.values()))
    if deadline_s == inf:
        return False

    def offer(holder):
        """The more picks within the deadline, and then the sooner, the lower."""
        held = holder.held(left)
        while held and holder.finish_s(len(held)) > deadline_s:
            held.pop()
        call_cost_s = 0.0 if holder.planned else pool.call_cost_rows * pool.reply_s
        return -len(held), holder.finish_s(len(held)) + call_cost_s, holder.place, holder, held

    left, shares = dict(picks), {}
    while left:
        *_, holder, taken = min(map(offer, candidates), default=(None, []))
        if taken:
            candidates.remove(holder)
        else:
            holder, taken = earliest[min(left)][1], [min(left)]
        shares.setdefault(holder, []).extend(taken)
        left = {pick: its_slice for pick, its_slice in left.items() if pick not in taken}
    for holder, taken in shares.items():
        holder.give(row, taken)
    return True


def _fill_row(pool, holders, row, picks):
    if pool.uncovered[list(picks.values())].any():
        return _cover_row(pool, holders, row, picks)
    candidates = [
        holder
        for holder in holders
        if not holder.handicap_s
        and ((holder.room_s > 0 or holder.joins_freely) if holder.planned else holder.is_free)
    ]
    if {pick for holder in candidates for pick in holder.held(picks)} != picks.keys():
        return False

    def merit(holder):
        place = holder.place if holder.is_short else -holder.place
        return len(holder.held(picks)), holder.planned > 0, not holder.is_short, place

    while picks:
        holder = max(candidates, key=merit)
        taken = holder.held(picks)
        takes_s = max(holder.sum_s, len(taken) * holder.expert_s)
        room_s = (holder.room_s if holder.planned else holder.batch_s) - takes_s
        holder.room_s = room_s if room_s > takes_s / 2 else 0.0
        holder.give(row, taken)
        picks = {pick: its_slice for pick, its_slice in picks.items() if pick not in taken}
    return True


def _place(tables, pool, holders, rows, most, place_row):
    placed, passed_over = 0, {False: 0, True: 0}  # By whether one of the row's slices is unserved.
    for row in map(int, rows):
        if placed >= most or passed_over[False] >= pool.most_passed_over:
            break
        picks = _picks(tables, tables.rows.unplaced, row)
        is_stuck = any(pool.unserved[its_slice] for its_slice in picks.values())
        if picks and passed_over[is_stuck] < pool.most_passed_over:
            if place_row(pool, holders, row, picks):
                tables.rows.unplaced[row], placed = 0, placed + 1
            else:
                passed_over[is_stuck] += 1
    return [call for holder in holders for call in holder.calls()], placed


def _holders(tables, pool, long_units, now):
    return [Holder(tables, pool, place, long_units, now) for place in range(pool.holder_count)]


def cover(tables, pool, rows, most, avoided_seat, now):
    holders = [holder for holder in _holders(tables, pool, 0.0, now) if holder.seat != avoided_seat]
    return _place(tables, pool, holders, rows, most, _cover_row)


def fill(tables, pool, rows, most, units, now):
    return _place(tables, pool, _holders(tables, pool, units, now), rows, most, _fill_row)


def deal(tables, pool, rows, standing_share, now):
    pool.served_at[pool.queued == 0] = pool.emptied_at[pool.queued == 0] = now
    queues = [[] for _ in range(pool.slice_count)]
    for row in map(int, rows):
        for pick, its_slice in _picks(tables, tables.rows.queued, row).items():
            queues[its_slice].append((row, pick))

    def wait_s(at):
        return max(len(queues[at]) / pool.slice_pieces_per_s[at], now - pool.served_at[at])

    def may_take(holder, rank, at):
        waited_s = max(wait_s(at), standing_share * (now - pool.emptied_at[at]))
        is_its_turn = (rank - pool.lowest_rank[at]) * pool.rank_units * pool.unit_s <= waited_s
        return holder.holds[at] and (not holder.handicap_s or pool.uncovered[at]) and is_its_turn

    def is_due(at):
        return now - pool.served_at[at] >= pool.linger_batches * pool.batch_s

    calls, reserved, holders = [], set(), _holders(tables, pool, inf, now)
    for place, rank in zip(pool.provers, pool.ranks, strict=True):
        holder = holders[place]
        growth = 1 if holder.is_short or holder.next_door else pool.proof_growth
        if holder.handicap_s == inf or holder.queue_s >= growth * holder.batch_s / 2:
            continue
        offers = [at for at, queue in enumerate(queues) if queue and at not in reserved]
        offers = [at for at in offers if may_take(holder, rank, at)]
        if not offers:
            continue
        fit = holder.batch_s / max(holder.proof_s, holder.expert_s)
        size, most = (int(min(max(times * fit + 0.5, 1), pool.most_proofs)) for times in (1, growth))
        if sum(len(queues[at]) for at in offers) < size and not any(map(is_due, offers)):
            reserved.update(offers)
            continue
        batch = []
        while offers and len(batch) < most:
            longest = max(offers, key=wait_s)
            offers[offers.index(longest)] = offers[-1]  # As in C, since it decides ties.
            offers.pop()
            pool.served_at[longest], room = now, most - len(batch)
            batch, queues[longest] = batch + queues[longest][:room], queues[longest][room:]
        items = [(row, mask_of(pick for _, pick in its)) for row, its in groupby(batch, itemgetter(0))]
        for row, picks in items:
            clear(tables.rows.queued, row, picks)
        calls.append((place, write_items(items)))
    pool.queued[:] = [len(queue) for queue in queues]
    return calls
