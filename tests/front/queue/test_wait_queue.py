"""What a front takes and what it refuses, in virtual time."""

import contextlib

import pytest

from shoal.front.errors import ApiError
from shoal.front.queue import deadlines
from shoal.front.queue.wait_queue import HERD, PACE_TICKS, SLOT_S, SLOTS, STARTS_A_TICK, Place, WaitQueue


def has_slot(place: Place) -> bool:
    return place.called.is_set() and place.retry_after_s is None


def play(line: WaitQueue, herd: list[Place], paces: list[int], tick_s: float = 1.0) -> list[Place]:
    """So many start between one tick and the next. Returns those that were refused."""
    left = iter(herd)
    for tick, pace in enumerate(paces, 1):
        for _, place in zip(range(pace), left, strict=False):
            line.leave(place, tick * tick_s)
        line.tick(tick * tick_s)
    return [place for place in herd if place.retry_after_s is not None]


def test_another_account_passes_a_herd_in_line():
    line = WaitQueue()
    herd = [line.join("herd", 1, 1000, 0) for _ in range(500)]
    assert sum(map(has_slot, herd)) == SLOTS // 2 and has_slot(line.join("other", 1, 0.1, 0))


def test_a_request_whose_turn_would_come_too_late_is_refused_without_waiting():
    line = WaitQueue()
    for _ in range(5000):
        line.join("herd", 1, 1000, 0)
    with pytest.raises(ApiError, match="More requests have come at once"):
        line.join("herd", 1, 2, 0)


@pytest.mark.parametrize("tenants", [1, 2000])
def test_a_slow_line_refuses_its_end_and_keeps_what_it_can_still_start(tenants):
    line = WaitQueue()
    herd = [line.join(str(index % tenants), 1, 20, 0) for index in range(2000)]
    refused = play(line, herd, [0] * (PACE_TICKS + 1))
    assert 800 < len(refused) < 1700 and herd.index(refused[0]) > 300 and refused[-1].retry_after_s > 20


def test_neither_a_pause_nor_the_herds_own_arrival_passes_for_the_lines_pace():
    line = WaitQueue()
    herd = [line.join("herd", 1, 12, 0) for _ in range(2000)]
    assert not play(line, herd, [20, 500, 0, 500, 500, 500])
    assert all(map(has_slot, herd))


@pytest.mark.parametrize("left_s", [-1, 0.01])
def test_a_short_line_refuses_nobody_however_slow_it_is_even_after_a_herd(monkeypatch, left_s):
    monkeypatch.setattr("shoal.front.queue.wait_queue.SLOTS", 0)
    line = WaitQueue()
    herd = [line.join("herd", 1, 5, 0) for _ in range(1000)]
    assert len(play(line, herd, [0] * 5)) == len(herd) - HERD
    for place in herd:
        line.leave(place, 5)
    assert not play(line, [line.join("few", 1, 5 + left_s, 5) for _ in range(HERD)], [0] * 5, tick_s=10)


def test_a_herd_starts_slowly_until_the_port_has_heard_it_all():
    is_behind = True
    line = WaitQueue(lambda: is_behind)
    herd = [line.join("herd", 1, 1000, 0) for _ in range(500)]
    play(line, herd, [SLOTS // 2])
    assert sum(map(has_slot, herd)) == SLOTS // 2 + STARTS_A_TICK and has_slot(line.join("other", 1, 1000, 1))
    is_behind = False
    play(line, herd, [len(herd)])
    assert all(map(has_slot, herd))


def test_slots_that_are_held_for_long_stop_nobody_else():
    line = WaitQueue()
    slow = [line.join(str(tenant), 1, 1000, 0) for tenant in range(SLOTS)]
    assert not has_slot(other := line.join("other", 1, 1000, 0))
    line.tick(SLOT_S)
    assert has_slot(other)
    for place in slow:
        line.leave(place, 2)
    assert sum(has_slot(line.join(str(tenant), 1, 1000, 2)) for tenant in range(200)) == SLOTS - 1


def test_the_bodies_in_line_are_bounded_for_each_account(monkeypatch):
    monkeypatch.setattr("shoal.front.queue.wait_queue.MAX_WAITING_BYTES", 100)
    line = WaitQueue()
    for _ in range(SLOTS // 2 + 5):
        line.join("herd", 10, 1000, 0)
    with pytest.raises(ApiError):
        line.join("herd", 10, 1000, 0)
    assert not has_slot([line.join("other", 10, 1000, 0) for _ in range(SLOTS // 4 + 1)][-1])


def test_deadlines_that_fall_together_get_the_time_that_they_spare_and_one_key_leaves_room(monkeypatch):
    monkeypatch.setattr(deadlines, "ENDS_A_SPAN", 8)
    book = deadlines.Deadlines()

    def count_booked(tenant, ends_s, deadline_s):
        for count in range(1000):
            try:
                stack.enter_context(book.booked(tenant, ends_s, deadline_s))
            except ApiError as refusal:
                assert "deadline at one moment" in str(refusal)
                return count

    with contextlib.ExitStack() as stack:
        asked = ("herd", 11, 12), ("other", 11, 12), ("herd", 20, 20.1)
        assert [count_booked(*each) for each in asked] == [16, 8, 4]
    assert not book._booked
