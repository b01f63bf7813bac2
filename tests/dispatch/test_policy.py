"""Who gets which work, in what order; and that no jam outlasts its cause."""

import gc

import pytest

from shoal.dispatch.engines.jobs import JobRow
from shoal.model.experts.work import BOTH, HEADER, PROOFS, SUMS
from shoal.wire.row_messages import Drop, Keep
from tests.dispatch.asking import Asker
from tests.promises.lies import add_to_sums
from tests.promises.rig import Rig
from tests.promises.toys import TOP_K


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


def test_small_devices_prove_and_large_ones_sum_though_none_holds_the_layer():
    rig = Rig()
    large, phones = [rig.device([0, 1, 2]), rig.device([1, 2, 3])], rig.phones(copies=2)
    rig.warm_up()
    for device in rig.devices:
        device.works.clear()
    Asker(rig).chat(10)
    rig.run(5)
    assert pieces(large, SUMS) > 20 * pieces(phones, SUMS)
    assert pieces(phones, PROOFS) > 20 * pieces(large, PROOFS)


def test_large_devices_prove_what_the_small_cannot_keep_up_with():
    rig = Rig()
    large, phones = rig.device(), [throttle(phone, 0.02) for phone in rig.phones()]
    rig.warm_up()
    asker = Asker(rig)
    asker.chat(10)
    rig.run(10)
    assert pieces([large], PROOFS) > pieces(phones, PROOFS) > 0.6 * 10 * len(phones) / 0.02
    assert max(asker.checked_at[job] - asker.asked_at[job] for job in asker.checked_at) < 1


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
    assert asker.health.rows_per_s == pytest.approx(1 / (2 * TOP_K * 0.001), rel=0.3)
    assert list(asker.checked_at) == [reply, short, long]
    assert asker.answered_at[reply] - asker.asked_at[reply] < 0.05


def test_a_verdict_on_kept_rows_does_not_wait_for_the_others_which_are_still_credited():
    rig = Rig()
    summer, phones = rig.device(), rig.phones()
    rig.warm_up()
    for device in summer, *phones[2:]:
        device.withholds = lambda wants: wants == PROOFS
    asker = Asker(rig)
    job = asker.ask(asker.row([0, 1, 2, 3]), asker.row([4, 5, 6, 7]))
    rig.run(0.3)
    assert (job in asker.answered_at, asker.checked_at) == (True, {})
    asker.tell(Keep(job, 1))
    rig.run(0.05)
    assert job in asker.checked_at
    rig.settle()
    assert rig.balances()[summer.name] >= 2 * TOP_K


def test_a_wrong_sum_that_no_engine_has_seen_is_done_again():
    rig = Rig()
    liar, _ = rig.device(), rig.phones()
    rig.warm_up()
    liar.lie = add_to_sums(1)
    asker = Asker(rig)
    job = asker.ask(asker.row(), may_run_ahead=False)
    rig.run_until(lambda: job in asker.answered_at)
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
    usual, most_owed = asker.rate(2), 0
    if fault == "slow":
        star.piece_s *= 100
    for device in {"pause": [star], "slow": [], "all pause": [star, *others]}[fault]:
        device.pause()
    for _ in range(40):
        rig.run(0.1)
        most_owed = max(most_owed, len(star.wire.session.device.pace._bookings))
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
    jobs = [asker.ask(asker.row()) for _ in range(20)]
    rig.run(0.001)
    assert list(asker.checked_at) == jobs
    (work,) = (work for worker in workers for work in worker.works)
    assert HEADER.unpack_from(work)[::3] == (20, BOTH)


def test_a_strained_dispatcher_makes_fewer_calls_for_the_same_rows():
    calls = []
    for cpu_share in 0.2, 0.9:
        rig = Rig()
        rig.station.cpu_share = cpu_share
        for _ in range(6):
            throttle(rig.device(delay_s=0.01), 0.0002)
        rig.warm_up()
        asker = Asker(rig)
        asker.chat(40)
        rows = 3 * asker.rate(3)
        calls.append(sum(len(device.works) for device in rig.devices) / rows)
        assert asker.health.fullness > 0.95 * cpu_share
    assert calls[1] < 0.7 * calls[0]


def jobs_done_while_lagging(prompt_tokens):
    rig = Rig()
    for delay_s in [0.001] + [0.1] * 30:
        rig.device(delay_s=delay_s)
    rig.warm_up()
    asker = Asker(rig)
    for _ in range(700):
        asker.ask(*(asker.row() for _ in range(32)), prompt_tokens=prompt_tokens, is_reply=False)
    for turn in range(150):
        if turn == 100:
            asker.answered_at.clear()
        rig.station.pause()
        rig.run(0.03)
        rig.station.wake()
    return len(asker.answered_at)


def test_prompts_give_way_while_the_dispatcher_lags_and_rows_of_a_failover_do_not():
    assert 0 < jobs_done_while_lagging(1000) < jobs_done_while_lagging(0) / 2


def test_rows_are_freed_without_the_garbage_collector():
    """It seldom runs in a dispatcher, since it would walk every row in flight."""

    def alive():
        return sum(isinstance(each, JobRow) for each in gc.get_objects())

    rig = Rig()
    devices = [rig.device(), *rig.phones(copies=2)]
    rig.warm_up()
    asker = Asker(rig)
    gc.collect()
    gc.disable()
    try:
        before = alive()
        for turn in range(200):
            job = asker.ask(asker.row(), asker.row(), prompt_tokens=turn % 2)
            devices[turn % len(devices)].pause()
            rig.run(0.02)
            devices[(turn - 3) % len(devices)].wake()
            asker.tell([Keep(job, 1), Drop(job), Keep(job, 2)][turn % 3])
        rig.run(0.1)
        for device in devices:
            device.wake()
        rig.run(3)
        assert alive() == before
    finally:
        gc.enable()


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
    job = asker.ask(asker.row(), asker.row(), prompt_tokens=1000)
    rig.run(2)
    assert job in asker.checked_at
