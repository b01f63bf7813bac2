"""Who gets which work, in what order; and that no jam outlasts its cause."""

import itertools
from functools import partial

import pytest

from shoal.dispatch.planning.policy import Policy
from shoal.dispatch.tables import LEAST_SLOTS
from shoal.model.experts.work import BOTH, HEADER, PROOFS, SUMS
from shoal.wire import frames
from shoal.wire.row_messages import Drop, Keep
from tests.dispatch.asking import Asker
from tests.promises.invariants import check_tables
from tests.promises.lies import add_to_sums
from tests.promises.rig import Rig
from tests.promises.toys import LAYERS, TOP_K, toy


def pieces(devices, wants):
    headers = (HEADER.unpack_from(work) for device in devices for work in device.works)
    return sum(count for _, count, _, kind in headers if kind == wants)


def throttle(device, piece_s):
    """Its results leave one after another, each after so long for each of its pieces."""
    free_at, compute = 0.0, device.compute

    def slowly(slices, work, done):
        nonlocal free_at
        rig = device.rig
        free_at = max(free_at, rig.now) + HEADER.unpack_from(work)[1] * device.piece_s
        compute(slices, work, lambda *result: rig.after(free_at - rig.now, device.act, done, *result))

    device.compute, device.piece_s = slowly, piece_s
    return device


def test_large_devices_sum_though_none_holds_the_layer_and_the_quickest_others_prove():
    rig = Rig()
    large = [throttle(rig.device(slices), 0.0005) for slices in ([0, 1, 2], [1, 2, 3])]
    laptops = [throttle(rig.device(slices, 0.008), 0.0005) for slices in ([0, 1], [2, 3]) * 3]
    phones = [throttle(phone, 0.002) for phone in rig.phones(copies=2)]
    rig.warm_up()
    Asker(rig).chat(10)
    rig.run(1)
    for device in rig.devices:
        device.works.clear()
    rig.run(5)
    assert pieces(large, SUMS) > 20 * pieces(laptops + phones, SUMS)
    assert pieces(laptops, PROOFS) > 20 * pieces(large + phones, PROOFS)


def test_large_devices_prove_what_the_small_cannot_keep_up_with():
    rig = Rig()
    large, phones = rig.device(), [throttle(phone, 0.02) for phone in rig.phones()]
    rig.warm_up()
    asker = Asker(rig)
    asker.chat(10)
    rig.run(10)
    assert pieces([large], PROOFS) > pieces(phones, PROOFS) > 0.6 * 10 * len(phones) / 0.02
    assert max(asker.checked_at[bundle] - asker.asked_at[bundle] for bundle in asker.checked_at) < 1


@pytest.mark.parametrize(("prompt_tokens", "expected"), [(0, 1), (1, 0)])
def test_only_a_replys_overdue_proofs_get_a_call_of_their_own_and_not_to_who_sums(prompt_tokens, expected):
    rig, hedged = Rig(), []
    large, phones = rig.device(), rig.phones(copies=3)
    rig.warm_up()
    asker = Asker(rig)

    def ask_for(seconds):
        for _ in range(round(seconds / 0.02)):
            asker.ask(asker.row(), prompt_tokens=prompt_tokens)
            rig.run(0.02)

    def note_hedges(device, receive, wire, frame):
        if frame[0] == frames.CALL and frames.unpack_call(frame)[1] & frames.HEDGE:
            hedged.append(device)
        receive(wire, frame)

    ask_for(3)
    for device in rig.devices:
        device.receive = partial(note_hedges, device, device.receive)
    for phone in phones:
        phone.withholds = lambda wants: wants == PROOFS and not any(each.withheld for each in phones)
    ask_for(1)
    rig.run_until(lambda: asker.checked_at.keys() == asker.asked_at.keys())
    (silent,) = (phone for phone in phones if phone.withheld)
    assert len(hedged) == expected
    assert not {large, silent} & set(hedged)


def test_a_short_prompt_passes_a_long_one_and_a_reply_passes_both():
    rig = Rig()
    throttle(rig.device(), 0.001)
    rig.warm_up()
    asker = Asker(rig)
    Asker(rig).ask(*(asker.row() for _ in range(500)), prompt_tokens=500)
    rig.run(5)
    long = asker.ask(*(asker.row() for _ in range(300)), prompt_tokens=300)
    rig.run(0.2)
    short = asker.ask(*(asker.row() for _ in range(30)), prompt_tokens=30)
    rig.run(0.05)
    reply = asker.ask(asker.row())
    rig.run(0.2)
    assert asker.health.backlog_s == pytest.approx(2.2, rel=0.3)
    rig.run_until(lambda: len(asker.checked_at) == 3)
    assert asker.health.rows_per_s == pytest.approx(1 / (2 * TOP_K * LAYERS * 0.001), rel=0.3)
    assert list(asker.checked_at) == [reply, short, long]
    assert asker.answered_at[reply] - asker.asked_at[reply] < 0.05


def test_a_batch_bundle_goes_after_even_a_long_prompt():
    rig = Rig()
    throttle(rig.device(), 0.001)
    rig.warm_up()
    asker = Asker(rig)
    batch = asker.ask(*(asker.row() for _ in range(100)), prompt_tokens=100, is_batch=True)
    rig.run(0.05)
    long = asker.ask(*(asker.row() for _ in range(100)), prompt_tokens=4000)
    rig.run_until(lambda: len(asker.checked_at) == 2)
    assert list(asker.answered_at) == [long, batch]


@pytest.mark.parametrize("short_tokens", [(20,), (10, 60, 120), (10,) * 9 + (250,)])
def test_short_prompts_that_fill_the_fleet_pass_long_ones_but_leave_them_about_a_quarter(short_tokens):
    """Each kind keeps a window of passes in flight, as admission does."""
    rig = Rig()
    throttle(rig.device(delay_s=0.02), 0.001)
    rig.warm_up()
    asker, lengths = Asker(rig), itertools.cycle(short_tokens)
    asked = {False: [], True: []}
    for _ in range(2000):
        for is_long, bundles in asked.items():
            while sum(bundle not in asker.checked_at for bundle in bundles) < 20:
                tokens = 4000 if is_long else next(lengths)
                bundles.append(asker.ask(*(asker.row() for _ in range(8)), prompt_tokens=tokens))
        rig.run(0.01)
    short, long = (sum(bundle in asker.checked_at for bundle in bundles) for bundles in asked.values())
    assert 0.2 < long / (short + long) < 0.35


def test_the_market_hears_how_long_rows_really_wait_for_one_busy_slice():
    rig = Rig()
    for phone in [rig.device([at]) for at in [0, 1, 2] * 12 + [3]]:
        throttle(phone, 0.01)
    rig.warm_up()
    asker = Asker(rig)
    bundle = asker.ask(*(asker.row([0, 2, 4, 6]) for _ in range(300)), prompt_tokens=300)
    rig.run(2)
    heard_at, unit_s = rig.now, asker.health.unit_s
    waits_s = {held: units * unit_s for _, held, units in rig.station.reports[-1].waits}
    rig.run_until(lambda: bundle in asker.answered_at)
    busy = toy().manifest.slices[0][3].hash
    assert waits_s.pop(busy) == pytest.approx(rig.now - heard_at, rel=0.5)
    assert max(waits_s.values(), default=0) < 0.1


def test_a_verdict_on_kept_rows_does_not_wait_for_the_others_which_are_still_credited():
    rig = Rig()
    summer, phones = rig.device(), rig.phones()
    rig.warm_up()
    for device in summer, *phones[2:]:
        device.withholds = lambda wants: wants == PROOFS
    asker = Asker(rig)
    bundle = asker.ask(asker.row([0, 1, 2, 3]), asker.row([4, 5, 6, 7]))
    rig.run(0.3)
    assert (bundle in asker.answered_at, asker.checked_at) == (True, {})
    asker.tell(Keep(bundle, 1))
    rig.run(0.05)
    assert bundle in asker.checked_at
    rig.settle()
    assert rig.balances()[summer.name] >= 2 * TOP_K


def test_a_wrong_sum_that_no_engine_has_seen_is_done_again():
    rig = Rig()
    liar, _ = rig.device(), rig.phones()
    rig.warm_up()
    liar.lie = add_to_sums(1)
    asker = Asker(rig)
    bundle = asker.ask(asker.row(), may_run_ahead=False)
    rig.run_until(lambda: bundle in asker.answered_at)
    assert asker.checked_at == asker.answered_at
    assert rig.station.barred_s(liar)


def test_rows_that_lack_a_holder_do_not_hold_up_the_others():
    rig = Rig()
    rig.device([0, 1, 2])
    rig.warm_up()
    asker = Asker(rig)
    asker.ask(*(asker.row([0, 1, 2, 7]) for _ in range(100)), prompt_tokens=1)
    other = asker.ask(asker.row([0, 1, 2, 3]), prompt_tokens=100)
    rig.run(1)
    assert list(asker.checked_at) == [other]
    rig.device([3])
    rig.run_until(lambda: len(asker.checked_at) == 2)


@pytest.mark.parametrize("fault", ["pause", "slow", "all pause"])
def test_a_star_is_not_flooded_and_is_back_soon_after_its_fault(fault):
    rig = Rig()
    star = throttle(rig.device(), 0.00005)
    others = [throttle(rig.device(delay_s=0.01), 0.001) for _ in range(4)]
    rig.warm_up()
    asker = Asker(rig)
    asker.chat(30)
    rig.run(2)
    usual, most_owed, owed = asker.rate(2), 0, rig.station.dispatcher._planner.caller.owed
    if fault == "slow":
        star.piece_s *= 100
    for device in {"pause": [star], "slow": [], "all pause": [star, *others]}[fault]:
        device.pause()
    for _ in range(40):
        rig.run(0.1)
        most_owed = max(most_owed, len(owed[star.wire.session.device.seat]))
    star.piece_s = 0.00005
    for device in rig.devices:
        device.wake()
    rig.run(8)
    assert most_owed < 100
    assert asker.rate(2) > 0.9 * usual


def test_a_jam_is_logged_when_it_begins_and_when_it_ends(caplog):
    rig = Rig()
    only = rig.device()
    rig.warm_up()
    Asker(rig).chat(5)
    rig.run(2)
    assert not caplog.messages
    only.pause()
    rig.run(3)
    assert rig.station.dispatcher.metrics()["jammed_cells"] == 1
    only.wake()
    rig.run(2)
    began, ended = caplog.messages
    assert "cell 0 is jammed" in began and "0 of 1 holders take calls" in began
    assert "over" in ended


def test_holders_next_door_get_rows_together_and_bring_their_proofs():
    rig = Rig()
    workers = [rig.device(delay_s=0.0001) for _ in range(4)]
    rig.warm_up()
    for worker in workers:
        worker.works.clear()
    asker = Asker(rig)
    bundles = [asker.ask(asker.row()) for _ in range(20)]
    rig.run(0.001)
    assert list(asker.answered_at) == bundles
    rig.run(0.015)
    assert sorted(asker.checked_at) == bundles
    (work,) = (work for worker in workers for work in worker.works)
    assert HEADER.unpack_from(work)[::3] == (20, BOTH)


@pytest.mark.parametrize("cpu_share", [0.2, 0.9])
def test_engines_hear_how_busy_the_dispatcher_is(cpu_share):
    rig = Rig()
    rig.station.cpu_share = cpu_share
    rig.device()
    rig.warm_up()
    asker = Asker(rig)
    rig.run(5)
    assert asker.health.busy == pytest.approx(cpu_share, rel=0.05)


def test_the_tables_empty_and_shrink_once_the_work_is_over():
    rig = Rig()
    devices = [rig.device(), *rig.phones(copies=2)]
    rig.warm_up()
    asker, tables = Asker(rig), rig.station.dispatcher._tables
    asker.ask(*(asker.row() for _ in range(3000)), prompt_tokens=3000)
    for turn in range(200):
        bundle = asker.ask(asker.row(), asker.row(), prompt_tokens=turn % 2)
        devices[turn % len(devices)].pause()
        rig.run(0.02)
        devices[(turn - 3) % len(devices)].wake()
        asker.tell([Keep(bundle, 1), Drop(bundle), Keep(bundle, 2)][turn % 3])
    rig.run(0.1)
    for device in devices:
        device.wake()
    rig.run(3)
    for table in tables.rows, tables.calls, tables.sums:
        assert (table.size, table.taken.any()) == (LEAST_SLOTS, False)
    assert not any(tables.rows.data) and not tables.rows.parts.any()


def test_a_long_prompts_proofs_do_not_stay_behind_replies_while_a_large_device_idles():
    rig = Rig()
    throttle(rig.device(), 0.001)
    throttle(rig.device(delay_s=0.01), 0.002)
    for phone in rig.phones(copies=6):
        throttle(phone, 0.02)
    rig.warm_up()
    asker = Asker(rig)
    asker.chat(12)
    rig.run(3)
    bundle = asker.ask(asker.row(), asker.row(), prompt_tokens=1000)
    rig.run(2)
    assert bundle in asker.checked_at


def test_a_row_travels_once_for_all_the_proofs_that_one_device_makes_of_it():
    rig = Rig()
    device = rig.device()
    rig.warm_up()
    device.works.clear()
    asker = Asker(rig)
    bundle = asker.ask(*(asker.row() for _ in range(5)), prompt_tokens=5)
    rig.run_until(lambda: bundle in asker.checked_at)
    headers = [HEADER.unpack_from(work) for work in device.works]
    assert [(rows, count) for rows, count, _, wants in headers if wants == PROOFS] == [(5, 5 * TOP_K)]


def test_proofs_that_were_dealt_to_a_device_that_then_leaves_go_to_another(monkeypatch):
    rig = Rig()
    _, phones = rig.device(), rig.phones(copies=3)
    rig.warm_up()
    rig.after_tick, left, send_dealt = lambda station: check_tables(station.dispatcher), [], Policy.send_dealt

    def leave_first(policy, now):
        device = policy.dealt[0][0].device
        if not left and device.id in {phone.id for phone in phones}:
            left.append(device)
            rig.station.dispatcher._lease_manager.remove(device, now)
        send_dealt(policy, now)

    asker = Asker(rig)
    asker.chat(4)
    rig.run(2)
    monkeypatch.setattr(Policy, "send_dealt", leave_first)
    rig.run(1)
    asker.chats = 0
    rig.run_until(lambda: asker.checked_at.keys() == asker.asked_at.keys())
    assert left and not rig.station.dispatcher._planner.caller.owed[left[0].seat]
