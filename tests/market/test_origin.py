"""How the origin is shared, with downloads that take time."""

import pytest

from tests.market.bazaar import SIZE, Bazaar, layers

LINK = SIZE / 40


def join(bazaar, prefix, count, link, slices=1):
    devices = bazaar.join(prefix, count, slices)
    bazaar.links |= {device.device: link for device in devices}
    return devices


def seconds_until(bazaar, done, limit_s=600):
    started_at = bazaar.now
    while not done():
        assert bazaar.now < started_at + limit_s
        bazaar.run(0.25)
    return bazaar.now - started_at


def refilling_bazaar():
    """Each of eight slices has one holder, and second copies fill an origin that has room for four links."""
    bazaar = Bazaar(layers(2, 4))
    holders = bazaar.join("holder", 8, slices=1)
    bazaar.run(3)
    bazaar.market.origin_bytes_per_s = 4.2 * LINK
    newcomers = join(bazaar, "newcomer", 12, LINK)
    bazaar.run(20)
    loading = [device for device in newcomers if device.loading]
    assert len(loading) == 4
    return bazaar, holders, loading


def test_other_downloads_pause_for_first_copies_and_resume_where_they_were():
    bazaar, holders, loading = refilling_bazaar()
    fetched = {device.device: (device.loading, device.loaded_bytes) for device in loading}
    for holder in [holder for holder in holders if all(holder.cached != [d.loading] for d in loading)]:
        bazaar.leave(holder)
    bazaar.run(5)
    assert bazaar.market.status()["paused_downloads"] == 4
    assert all("paused" in bazaar.grants[name].idle_reason for name in fetched)
    assert seconds_until(bazaar, lambda: min(bazaar.holders())) < 1.1 * SIZE / LINK - 5

    longest_s = max(SIZE - loaded for _, loaded in fetched.values()) / LINK
    took_s = seconds_until(bazaar, lambda: all(device.cached for device in loading))
    assert took_s < longest_s + 3 < SIZE / LINK
    assert all(device.cached == [fetched[device.device][0]] for device in loading)


@pytest.mark.parametrize(("networks", "at_once"), [(1, 18), (4, 36)])
def test_spare_copies_nearly_fill_the_origin_but_one_network_gets_only_half(networks, at_once):
    bazaar = Bazaar(layers(4, 8))
    for number in range(4):
        bazaar.join(f"holder-{number}-", 32, slices=1, network=f"home-{number}")
    bazaar.run(5)
    bazaar.market.origin_bytes_per_s = 39.9 * LINK
    for number in range(networks):
        phones = bazaar.join(f"phone-{number}-", 120 // networks, slices=1, network=f"carrier-{number}")
        bazaar.links |= {phone.device: LINK for phone in phones}
    for _ in range(2):  # The second wave gets what the first gave back.
        bazaar.run(0.8 * SIZE / LINK)
        assert sum(bool(device.loading) for device in bazaar.devices.values()) == at_once


def test_one_first_copy_pauses_only_what_it_needs():
    bazaar, holders, loading = refilling_bazaar()
    bazaar.leave(next(holder for holder in holders if all(holder.cached != [d.loading] for d in loading)))
    bazaar.run(8)
    assert bazaar.market.status()["paused_downloads"] == 1


def test_first_copies_that_a_full_origin_holds_up_are_not_duplicated():
    bazaar = Bazaar(layers(2, 4))
    bazaar.market.origin_bytes_per_s = LINK
    join(bazaar, "fast", 10, 10 * LINK)
    join(bazaar, "slower", 10, LINK)
    bound_s = 8 * SIZE / LINK
    bazaar.run(0.95 * bound_s)
    assert bazaar.downloads == 8
    bazaar.run(0.1 * bound_s)
    assert min(bazaar.holders()) == 1


def test_a_first_copy_on_a_slow_link_is_duplicated():
    bazaar = Bazaar(layers(2, 4))
    bazaar.market.origin_bytes_per_s = 8 * LINK
    join(bazaar, "crawler", 2, LINK / 20)
    bazaar.run(5)
    join(bazaar, "phone", 20, LINK)
    assert seconds_until(bazaar, lambda: min(bazaar.holders())) < 1.25 * SIZE / LINK


def test_a_lost_slice_goes_to_a_large_holder_before_an_idle_phone():
    bazaar = Bazaar(layers(2, 4))
    gpus = bazaar.join("gpu", 8, slices=4)
    bazaar.run(5)
    bazaar.market.origin_bytes_per_s = LINK
    bazaar.stalled |= {phone.device for phone in bazaar.join("phone", 5, slices=1)}
    bazaar.run(2)
    for gpu in [gpu for gpu in gpus if gpu.granted[0][0] == 0]:
        bazaar.leave(gpu)
    assert seconds_until(bazaar, lambda: min(bazaar.holders())) < 6


def test_a_download_that_ends_as_it_is_paused_is_still_leased():
    bazaar, holders, loading = refilling_bazaar()
    fetching = {device.device: device.loading for device in loading}
    for holder in [holder for holder in holders if holder.cached[0] not in fetching.values()]:
        bazaar.leave(holder)
    bazaar.run(5)
    assert not loading[0].granted
    loading[0].cached = [fetching[loading[0].device]]
    bazaar.run(1)
    assert loading[0].proven == loading[0].cached
    assert bazaar.market.status()["paused_downloads"] == 3


def test_moves_for_load_leave_the_origin_to_a_rollout():
    bazaar = Bazaar(layers(1, 8))
    phones = bazaar.join("phone", 200, slices=1)
    bazaar.demand = [(0, f"a/0/{place}", 600 if place == 7 else 60) for place in range(8)]
    bazaar.run(25)
    bazaar.market.origin_bytes_per_s = 8 * LINK
    bazaar.links = {phone.device: LINK for phone in phones}
    bazaar.waits = [(0, "a/0/7", 50.0)]
    bazaar.run(20)
    assert sum(phone.loading == "a/0/7" for phone in phones) == 8
    bazaar.offer("a", a=layers(1, 8), b=layers(1, 8, "b", changed=2))
    assert seconds_until(bazaar, lambda: min(bazaar.holders("b")) >= 3) < 2 * SIZE / LINK
