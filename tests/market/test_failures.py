"""Outages, failover and strangers."""

import copy
import random

import pytest

from shoal.wire.market_messages import Report, Speed
from tests.market.bazaar import SIZE, Bazaar, layers


def settled_bazaar():
    bazaar = Bazaar(layers(2, 4))
    bazaar.join("phone", 24, slices=1)
    bazaar.join("gpu", 2, slices=5)
    bazaar.run(8)
    assert bazaar.market.settled
    bazaar.downloads = 0
    return bazaar


def layout(bazaar):
    return {name: device.granted for name, device in bazaar.devices.items()}


def test_a_new_leader_keeps_the_layout():
    bazaar = settled_bazaar()
    before = layout(bazaar)
    bazaar.elect()
    bazaar.run(30)
    assert layout(bazaar) == before
    assert bazaar.downloads == 0
    assert bazaar.market.settled


@pytest.mark.parametrize("seed", range(12))
def test_a_new_leader_moves_no_layer_for_the_noise_in_round_trips(seed):
    rng, bazaar = random.Random(seed), Bazaar(layers(6, 2))
    devices = [(device, 0.015 * rng.lognormvariate(0, 0.5)) for device in bazaar.join("gpu", 54, slices=2)]
    for _ in range(2):
        for device, rtt_s in devices:
            device.speed = Speed(rtt_s * rng.uniform(0.5, 2), 0.0, 0.0)
        bazaar.downloads = 0
        bazaar.elect()
        bazaar.run(25)
    assert bazaar.downloads == 0


def test_a_new_leader_does_not_undo_a_move_that_only_the_device_heard_of():
    bazaar = settled_bazaar()
    phone = bazaar.devices["phone0"]
    other = next(device.granted for device in bazaar.devices.values() if device.granted != phone.granted)
    phone.cached, phone.proven, phone.loading = [], [], other[0][1]
    bazaar.elect()
    bazaar.run(0.25)
    assert phone.granted == other


def test_a_new_leader_still_evens_out_layers_that_lose_most_holders():
    bazaar = Bazaar(layers(2, 2))
    devices = bazaar.join("gpu", 20, slices=2)
    for device in devices:
        device.speed = Speed(0.02, 0.001, 0.001)
    bazaar.run(8)
    bazaar.elect()
    bazaar.run(1)
    for device in [device for device in devices if device.granted[0][0] == 0][2:]:
        device.leaving = True
        bazaar.run(0.25)
        bazaar.leave(device)
    bazaar.waits = [(0, "a/0/0", 9.0), (0, "a/0/1", 9.0)]
    bazaar.run(25)
    assert min(bazaar.holders()) >= 5


def test_a_restarted_cluster_leases_caches_again_without_downloads():
    bazaar = settled_bazaar()
    devices = list(bazaar.devices.values())
    for device in devices:
        bazaar.leave(device)
    bazaar.elect()
    while devices:
        for device in (devices.pop(), devices.pop()):
            bazaar.devices[device.device] = device
        bazaar.run(0.25)
    bazaar.run(30)
    assert set(bazaar.holders()) == {4}
    assert bazaar.downloads == 0


def test_losing_dispatchers_starts_no_download():
    bazaar = settled_bazaar()
    before = layout(bazaar)
    bazaar.market.lose(bazaar.dispatchers.pop(), bazaar.now)
    bazaar.run(5)
    assert bazaar.market.carries("a")
    bazaar.market.lose("one", bazaar.now)
    orphans = {name: bazaar.devices.pop(name) for name in before if name.startswith("phone")}
    bazaar.run(12)
    bazaar.devices |= orphans
    bazaar.run(30)
    assert layout(bazaar) == before
    assert bazaar.downloads == 0


def test_a_market_that_may_not_decide_only_confirms_caches():
    bazaar = Bazaar(layers(1, 2))
    cached, empty = bazaar.join("worker", 2, slices=2)
    cached.cached = ["a/0/1"]
    bazaar.run(5, may_decide=False)
    assert (cached.granted, empty.granted) == ([(0, "a/0/1")], [])
    bazaar.run(3)
    assert bazaar.holders() == [2, 2]


def test_a_move_never_takes_the_last_holder():
    bazaar = Bazaar(layers(1, 4))
    phones = bazaar.join("phone", 4, slices=1)
    bazaar.run(3)
    bazaar.leave(phones[0])
    bazaar.run(300)
    assert sorted(bazaar.holders()) == [0, 1, 1, 1]
    assert bazaar.downloads == 4
    assert len(bazaar.market.uncovered("a")) == bazaar.market.status()["uncovered_slices"] == 1


def test_a_lost_slice_is_taken_over_by_a_spare_holder():
    bazaar = Bazaar(layers(1, 4))
    phones = bazaar.join("phone", 8, slices=1)
    bazaar.run(3)
    for phone in [phone for phone in phones if phone.granted == [(0, "a/0/2")]]:
        bazaar.leave(phone)
    bazaar.run(5)
    assert min(bazaar.holders()) == 1


def test_a_device_that_says_goodbye_keeps_its_grant_and_is_replaced():
    bazaar = Bazaar(layers(1, 2))
    phones = bazaar.join("phone", 3, slices=1)
    bazaar.run(3)
    leaver = next(p for p in phones if sum(other.granted == p.granted for other in phones) == 1)
    held, leaver.leaving = leaver.granted, True
    bazaar.run(3)
    assert leaver.granted == held
    assert sum(phone.granted == held for phone in phones) == 2


def test_absent_devices_are_forgotten_after_the_grace():
    bazaar = settled_bazaar()
    for device in list(bazaar.devices.values()):
        bazaar.leave(device)
    bazaar.run(620)
    assert not bazaar.market.roster.devices
    assert not bazaar.market.roster.networks


def test_a_barred_device_loses_its_slices_until_the_bar_ends():
    bazaar = settled_bazaar()
    liar = bazaar.devices["phone0"]
    liar.barred_s = 20
    bazaar.run(0.25)
    grant = bazaar.grants["phone0"]
    assert (grant.slots, grant.barred_s) == ([], 20)
    assert "barred" in grant.idle_reason
    liar.barred_s = 0  # As when it dials a dispatcher that has not heard of the bar.
    bazaar.run(15)
    assert liar.granted == []
    assert 0 < bazaar.grants["phone0"].barred_s <= 5
    bazaar.run(6)
    assert liar.proven


def test_claimed_caches_cover_nothing_and_keep_no_honest_device_out():
    bazaar = Bazaar(layers(1, 4))
    for number, sybil in enumerate(bazaar.join("sybil", 60, slices=1, network="stranger")):
        sybil.cached = [f"a/0/{number % 2}"]
        bazaar.mute.add(sybil.device)
    bazaar.run(1)
    bazaar.join("phone", 4, slices=1)
    bazaar.run(3)
    assert len(bazaar.market.uncovered("a")) == bazaar.holders().count(0)
    bazaar.run(40)
    assert bazaar.holders() == [1] * 4
    assert bazaar.market.status()["distrusted_networks"] == ["stranger"]


def test_a_distrusted_network_gets_few_downloads_for_its_new_identities():
    bazaar = Bazaar(layers(1, 4))
    bazaar.mute |= {sybil.device for sybil in bazaar.join("first", 20, 1, "stranger")}
    bazaar.run(40)
    bazaar.downloads = 0
    bazaar.stalled |= {sybil.device for sybil in bazaar.join("second", 200, 1, "stranger")}
    bazaar.run(60)
    assert bazaar.downloads == 1


def test_a_stalled_first_copy_is_duplicated():
    bazaar = Bazaar(layers(1, 2))
    bazaar.stalled.add(bazaar.join("stuck", 1, slices=1)[0].device)
    bazaar.run(1)
    bazaar.join("phone", 2, slices=1)
    bazaar.run(15)
    assert bazaar.holders() == [1, 1]


def test_a_slow_origin_sends_first_copies_and_little_else():
    bazaar = Bazaar(layers(2, 4))
    bazaar.market.origin_bytes_per_s = SIZE / 10
    phones = bazaar.join("phone", 100, slices=1)
    bazaar.stalled |= set(bazaar.devices)
    bazaar.run(8)
    assert len({tuple(phone.granted) for phone in phones if phone.granted}) == bazaar.downloads == 8
    assert sum("waiting" in grant.idle_reason for grant in bazaar.grants.values()) == 92


def test_a_holder_that_returns_after_minutes_counts_while_it_is_proven_again():
    bazaar = settled_bazaar()
    phone = bazaar.devices["phone0"]
    bazaar.leave(phone)
    bazaar.run(120)
    assert sum(entry["away"] for entry in bazaar.market.status()["slices"]) == 1
    bazaar.devices["phone0"] = phone
    bazaar.mute.add("phone0")
    bazaar.run(5)
    assert sum(entry["coming"] for entry in bazaar.market.status()["slices"]) == 1
    assert bazaar.downloads == 0


def test_identities_that_come_and_go_while_the_origin_is_full_do_not_pile_up():
    bazaar = Bazaar(layers(1, 1))
    bazaar.market.origin_bytes_per_s = 1
    bazaar.stalled.add(bazaar.join("loading", 1, slices=1)[0].device)
    bazaar.run(5)
    for wave in range(3):
        sybils = bazaar.join(f"sybil{wave}-", 50, slices=1)
        bazaar.run(0.5)
        assert bazaar.market.status()["waiting_devices"] >= 50
        for sybil in sybils:
            bazaar.leave(sybil)
        bazaar.run(1.5)
    assert bazaar.market.status()["waiting_devices"] == 0
    assert len(bazaar.market.allocator.volunteers) == 0
    assert len(bazaar.market.roster.devices) == 1


def test_devices_that_have_left_do_not_count_as_waiting():
    bazaar = Bazaar(layers(1, 1))
    bazaar.market.origin_bytes_per_s = 1
    bazaar.stalled.add(bazaar.join("loading", 1, slices=1)[0].device)
    bazaar.run(5)
    phones = bazaar.join("phone", 30, slices=1)
    bazaar.run(0.5)
    for phone in phones[:10]:
        bazaar.leave(phone)
    bazaar.run(1.5)
    assert bazaar.market.status()["waiting_devices"] == 20


def test_a_new_leader_replaces_a_lost_holder_as_soon_as_the_old_one_would():
    def steps_until_covered(elect):
        bazaar = Bazaar(layers(1, 4))
        phones = bazaar.join("phone", 12, slices=1)
        bazaar.run(8)
        if elect:
            bazaar.elect()
        bazaar.run(1)
        for phone in [phone for phone in phones if phone.granted == [(0, "a/0/2")]]:
            bazaar.leave(phone)
        return next(step for step in range(100) if bazaar.run(0.25) or min(bazaar.holders()))

    assert steps_until_covered(elect=True) <= steps_until_covered(elect=False)


def test_waits_while_a_dispatcher_is_away_move_nobody_but_lasting_ones_do():
    bazaar = Bazaar(layers(2, 4))
    bazaar.demand = [(info.layer, info.hash, 25) for layer in layers(2, 4) for info in layer]
    bazaar.run(2)
    phones = bazaar.join("phone", 160, slices=1)
    for phone in phones:
        phone.speed = Speed(0.05, 0.05, 0.05)
    bazaar.run(40)
    bazaar.downloads = 0
    for phone in [phone for phone in phones if phone.granted[0][0] == 0]:
        phone.speed = Speed(0.05, 0.025, 0.025)
    bazaar.waits = [(1, "a/1/0", 50.0)]
    bazaar.elect()
    for _ in range(120):
        bazaar.run(0.25)
        assert bazaar.downloads == 0
        bazaar.market.doubt_loads(bazaar.now)
    bazaar.run(30)
    assert bazaar.downloads > 0


@pytest.mark.parametrize("dispatcher_lost", [False, True])
def test_a_sole_holder_is_replaced_at_once_unless_it_is_its_dispatcher_that_vanished(dispatcher_lost):
    bazaar = Bazaar(layers(1, 2))
    phones = bazaar.join("phone", 2, slices=1)
    bazaar.run(8)
    bazaar.market.origin_bytes_per_s = 0  # Only first copies start.
    (idle,) = bazaar.join("idle", 1, slices=1)
    bazaar.run(1)
    if dispatcher_lost:
        del bazaar.devices["phone0"]
        for dispatcher in bazaar.dispatchers:
            bazaar.market.lose(dispatcher, bazaar.now)
    else:
        phones[0].answering = False
    bazaar.run(0.25)
    assert idle.granted == ([] if dispatcher_lost else phones[0].granted)


def test_a_slice_whose_holders_are_too_slow_is_placed_again():
    bazaar = Bazaar(layers(1, 4))
    phones = bazaar.join("phone", 12, slices=1)
    bazaar.run(5)
    bazaar.market.origin_bytes_per_s = 0  # Only first copies start.
    (idle,) = bazaar.join("idle", 1, slices=1)
    slow = [phone for phone in phones if phone.granted == [(0, "a/0/2")]]
    for phone in slow:
        phone.slow, phone.answering = True, False
    bazaar.run(1)
    assert idle.granted == [(0, "a/0/2")]
    assert bazaar.market.status()["slow_devices"] == 3
    for phone in slow:
        phone.slow, phone.answering = False, True
    bazaar.run(1)
    assert bazaar.market.status()["slices"][2]["holders"] == 4


def test_no_move_relies_on_holders_whose_network_is_being_missed_one_by_one():
    bazaar = Bazaar(layers(1, 8))
    homes = [bazaar.join(f"home{n}-", 1, slices=1, network=f"isp{n}")[0] for n in range(6)]
    bazaar.run(2)
    phones = bazaar.join("phone", 40, slices=1, network="carrier")
    bazaar.run(8)
    before = [home.granted for home in homes]
    bazaar.mute |= {phone.device for phone in phones}
    bazaar.stalled |= bazaar.mute
    # The slices that only the carrier holds are the first to be missed.
    for phone in sorted(phones, key=lambda phone: phone.granted in before):
        phone.answering = False
        if int(phone.device.removeprefix("phone")) % 2:
            bazaar.run(0.25)
    bazaar.run(5)
    assert [home.granted for home in homes] == before


@pytest.mark.parametrize("how", ["wipes", "redials", "says goodbye", "changes its budget"])
def test_devices_that_prove_nothing_cannot_hold_a_slices_place_by_starting_again(how):
    bazaar = Bazaar(layers(1, 4))
    strangers = [bazaar.join(f"stranger{number}-", 1, 1, f"elsewhere{number}")[0] for number in range(4)]
    for stranger in strangers:
        stranger.cached, stranger.loading = ([], "a/0/0") if how == "redials" else (["a/0/0"], None)
    bazaar.mute = bazaar.stalled = {stranger.device for stranger in strangers}
    bazaar.run(1)
    bazaar.join("phone", 6, slices=1)
    for stranger in strangers * 10:
        bazaar.run(1)
        before = copy.copy(stranger)
        if how == "wipes":
            stranger.cached = []
        elif how == "changes its budget":
            stranger.budget_bytes, stranger.granted = 0, None
        else:
            stranger.leaving = how == "says goodbye"
            bazaar.run(0.25)
            bazaar.leave(stranger)
        bazaar.run(0.25)
        for field in "cached", "loading", "budget_bytes", "leaving":
            setattr(stranger, field, getattr(before, field))
        bazaar.devices[stranger.device] = stranger
    assert min(bazaar.holders()) >= 1


def with_eight_stalled_downloads():
    bazaar = Bazaar(layers(1, 4))
    full = bazaar.join("full", 8, slices=8)
    bazaar.run(3)
    bazaar.stalled |= {device.device for device in full}
    bazaar.offer("a", a=layers(1, 4), b=layers(1, 4, "b"))
    bazaar.run(15)
    assert "the origin seems to be down" in bazaar.market.status()["rollout_wait"]
    return bazaar


def test_devices_that_cannot_download_keep_no_slice_from_one_that_can():
    bazaar = with_eight_stalled_downloads()
    bazaar.join("well", 1, slices=4)
    bazaar.run(5)
    assert bazaar.holders("b") == [1] * 4


def test_an_origin_that_is_down_is_tested_by_one_download_at_a_time_and_nobody_is_blamed():
    bazaar = with_eight_stalled_downloads()
    bazaar.downloads = 0
    bazaar.stalled |= {phone.device for phone in bazaar.join("phone", 20, slices=1, network="carrier")}
    bazaar.run(60)
    assert 5 <= bazaar.downloads <= 6
    assert bazaar.market.status()["distrusted_networks"] == []


def test_newcomers_of_a_distrusted_network_are_granted_one_cell_of_all_that_they_claim():
    bazaar = Bazaar(layers(6, 4))
    bazaar.mute |= {sybil.device for sybil in bazaar.join("first", 20, 1, "stranger")}
    bazaar.run(40)
    (sybil,) = bazaar.join("second", 1, 24, "stranger")
    sybil.cached = [info.hash for layer in layers(6, 4) for info in layer]
    bazaar.mute.add(sybil.device)
    bazaar.run(2)
    assert len(sybil.granted) == 4


def narrow_bazaar():
    """Each of 256 slices has three or four holders."""
    bazaar = Bazaar(layers(1, 256))
    devices = [each for n in range(12) for each in bazaar.join(f"fast{n}-", 5, 16, f"isp{n}")]
    bazaar.run(15)
    return bazaar, devices


def test_holders_that_turn_slow_now_and_then_start_no_wave_of_moves():
    bazaar, devices = narrow_bazaar()
    placed = bazaar.downloads
    for device in devices[::4]:
        device.slow, device.answering = True, False
        bazaar.run(8)
        device.slow, device.answering = False, True
        bazaar.run(2)
    assert bazaar.downloads == placed


def test_a_holder_that_stays_slow_is_replaced():
    bazaar, (device, *_) = narrow_bazaar()
    device.slow, device.answering = True, False
    bazaar.run(45)
    del bazaar.devices[device.device]
    assert min(bazaar.holders()) >= 3


@pytest.mark.parametrize("redials", ["before", "meanwhile"])
def test_a_download_counts_as_supply_though_its_device_has_had_to_prove_its_slices_again(redials):
    bazaar = Bazaar(layers(1, 1))
    (laptop,) = bazaar.join("laptop", 1, slices=2)
    bazaar.links[laptop.device] = 10
    bazaar.run(110)

    def redial():
        laptop.proven = []
        bazaar.run(40)
        assert laptop.proven

    if redials == "before":
        redial()
    bazaar.offer("a", a=layers(1, 1), b=layers(1, 1, "b"))
    bazaar.run(5)
    if redials == "meanwhile":
        redial()
    assert laptop.loading == "b/0/0"
    assert [each["coming"] for each in bazaar.market.status()["slices"]] == [0, 1]


@pytest.mark.parametrize("new_leader", [False, True])
def test_a_restarted_standby_gets_a_devices_grant_in_the_round_that_hears_of_it(new_leader):
    bazaar = Bazaar(layers(1, 4))
    (device,) = bazaar.join("phone", 1, slices=4)
    bazaar.run(5)
    bazaar.market.lose("two", bazaar.now)
    bazaar.dispatchers = ["one"]
    if new_leader:
        bazaar.elect()
    bazaar.run(1, may_decide=not new_leader)
    redialled = copy.copy(device)
    redialled.granted, redialled.proven = None, []
    bazaar.market.report("two", Report([redialled], [], []), bazaar.now)
    (grant,) = bazaar.market.clear(bazaar.now, may_decide=not new_leader)["two"]
    assert len(grant.slots) == 4 and set(grant.slots) == set(device.granted)
