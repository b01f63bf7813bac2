"""What a dispatcher does with devices that lie, lag, flood or babble."""

import json

import pytest

from shoal.dispatch.devices.bars import LONGEST_BAR_S, Bars
from shoal.dispatch.devices.domains import Domains
from shoal.dispatch.limits import CONTROL_BYTES
from shoal.errors import BadInput
from shoal.wire import frames, messages
from tests.dispatch.asking import as_the_market_sees
from tests.dispatch.fuzzing import HELLO, Stranger, fuzz
from tests.promises.lies import flip_bit
from tests.promises.rig import Rig


@pytest.fixture
def rig():
    rig = Rig()
    rig.bystander = rig.device(delay_s=0.01)
    rig.warm_up()
    return rig


def test_each_offence_bars_for_longer_and_a_redial_does_not_help(rig):
    liar, bars_s = rig.device(), []
    liar.lie = lambda work, sums, proofs: (sums, flip_bit(proofs, 20))
    rig.run(1)
    for _ in range(2):
        bars_s.append(rig.station.barred_s(liar))
        liar.wire.close()
        rig.run(bars_s[-1] - 1)
        assert not liar.wire.told(messages.Leases)
        rig.run(2)
        rig.grant(liar)
        rig.run(1)
    assert 0 < bars_s[0] < bars_s[1] / 2 < rig.station.barred_s(liar) / 4


def test_a_bar_that_the_market_echoes_late_still_grows():
    bars = Bars()
    bars.offend("liar", 0)
    first_s = bars.left_s("liar", 0)
    bars.bar("liar", 5, now=first_s - 1)
    bars.offend("liar", 2 * first_s)
    assert bars.left_s("liar", 2 * first_s) > first_s


def test_a_bar_has_a_longest_length():
    bars = Bars()
    for week in range(20):
        bars.offend("liar", week * 7 * 86_400)
    assert bars.left_s("liar", 19 * 7 * 86_400) == LONGEST_BAR_S


@pytest.mark.parametrize("late_s", [0.5, 5, 70])
def test_no_device_is_barred_for_being_slow(rig, late_s):
    slow = rig.device()
    rig.warm_up()
    for seed in range(4):
        slow.withholds = lambda wants: True
        rig.finish(rig.chat(seed=seed))
        rig.run(late_s)
        slow.let_go()
        rig.run(1)
    assert rig.station.barred_s(slow) == 0
    rig.bystander.pause()
    rig.finish(rig.chat(seed=9))


def test_a_lone_holder_that_is_very_far_away_is_proven():
    rig = Rig()
    far = rig.device(delay_s=1.4)
    rig.run(30)
    assert as_the_market_sees(rig, far).proven


def test_a_device_that_declines_everything_stalls_nothing(rig):
    forgetful = rig.device()
    rig.warm_up()
    forgetful.slice_cache.slices.clear()
    forgetful.wire.listener.forget_slices()
    rig.finish(rig.chat())
    assert any(b"decline" in frame for frame in forgetful.sent)
    rig.settle()


def test_too_old_a_worker_is_told_to_upgrade(rig):
    stranger = Stranger(rig, b'{"protocol": 0, "shape": "of long ago"}')
    assert "upgrade" in stranger.refusal.reason
    assert stranger.refusal.upgrade_to and stranger.refusal.retry_after_s >= 60


def test_a_newer_worker_with_unknown_fields_is_welcome(rig):
    hello = json.loads(HELLO) | {"protocol": messages.PROTOCOL + 1, "colour": ["blue"]}
    assert isinstance(Stranger(rig, json.dumps(hello).encode()).heard[0], messages.Welcome)


def test_a_second_connection_of_one_identity_ends_the_first(rig):
    first, second = Stranger(rig, HELLO), Stranger(rig, HELLO)
    assert "again" in first.refusal.reason
    first.session.on_close(rig.now)
    second.say(messages.encode(messages.Heartbeat()))
    assert isinstance(second.heard[-1], messages.Renewal)


@pytest.mark.parametrize("said", [(), (HELLO,)])
def test_an_unfinished_greeting_is_ended(rig, said):
    stranger = Stranger(rig)
    for frame in said:
        stranger.session.on_frame(frame, rig.now)
    rig.run(20)
    assert "greeting" in stranger.refusal.reason


@pytest.mark.parametrize(
    ("frame", "cause"),
    [
        pytest.param(b"", "truncated", id="empty"),
        pytest.param(b"\x02\0\0", "result frame", id="short result"),
        pytest.param(b"\x03" + bytes(20), "claim frame", id="short claim"),
        pytest.param(b'{"type":"dance"}', "dance", id="unknown type"),
        pytest.param(b'{"type":"pong","nonce":"x"}', "nonce", id="wrong type"),
        pytest.param(b'{"type":"holdings","cached":["../x"]}', "cached", id="bad hash"),
        pytest.param(b'{"type":"heartbeat","x":' + b"[" * 200_000, "recursion", id="deep"),
        pytest.param(b" " * (CONTROL_BYTES + 1), "at most", id="long"),
        pytest.param(HELLO, "one hello", id="second hello"),
    ],
)
def test_a_malformed_frame_ends_only_its_own_connection(rig, frame, cause):
    reply, stranger = rig.chat(), Stranger(rig, HELLO, frame)
    assert cause in stranger.refusal.reason
    assert stranger.closed
    rig.finish(reply)
    rig.settle()


FORGED_CLAIM = frames.pack_claim(frames.Claim(1, bytes(frames.TICKET_BYTES), b"", b"", b"", b""))


@pytest.mark.parametrize(
    "frame",
    [
        pytest.param(messages.encode(messages.Heartbeat()), id="heartbeats"),
        pytest.param(messages.encode(messages.Holdings([])), id="holdings"),
        pytest.param(frames.pack_result(7, b"", b""), id="results"),
        pytest.param(frames.pack_result(7, b"", bytes(frames.MAX_FRAME_BYTES - 12)), id="huge results"),
        pytest.param(FORGED_CLAIM, id="claims"),
        pytest.param(bytes([frames.PART]), id="parts"),
    ],
)
def test_a_flood_ends_only_its_own_connection(rig, frame):
    reply, stranger = rig.chat(), Stranger(rig, HELLO, *[frame] * 5000)
    assert "too many" in stranger.refusal.reason
    rig.finish(reply)


def test_parts_of_a_claim_do_not_pile_up(rig):
    stranger = Stranger(rig, HELLO, *frames.in_parts(bytes(2 * frames.MAX_FRAME_BYTES)))
    assert "the parts of a claim have at most" in stranger.refusal.reason


def test_fates_do_not_pile_up_for_a_device_that_never_heartbeats(rig):
    stranger = Stranger(rig, HELLO, *[FORGED_CLAIM] * 3000)
    told = [fates for fates in stranger.heard if isinstance(fates, messages.Fates)]
    assert sum(len(fates.claims_refused) for fates in told) > 2500


def test_probes_do_not_pile_up_for_a_device_that_keeps_changing_its_holdings(rig):
    fickle = rig.device()
    rig.warm_up()
    fickle.withholds = lambda wants: True
    for _ in range(1000):
        for cached in [], list(fickle.slice_cache.slices):
            fickle.wire.listener.say(messages.Holdings(cached))
        rig.run(0.03)
    assert 0 < len(fickle.withheld) < 500
    fickle.let_go()
    rig.bystander.pause()
    rig.finish(rig.chat())


@pytest.mark.parametrize("seed", range(4))
def test_nothing_but_a_refusal_comes_of_any_bytes(seed):
    assert fuzz(seed, connections=400) > 100


def test_only_a_trusted_proxy_may_name_a_devices_address():
    domains = Domains(["10.0.0.0/8"], None)
    assert str(domains.observe("203.0.113.9", "198.51.100.1")) == "203.0.113.9"
    assert str(domains.observe("10.0.0.1", "192.0.2.1, 198.51.100.1, 10.0.0.2")) == "198.51.100.1"
    assert str(domains.observe("::ffff:10.0.0.1", "")) == "10.0.0.1"
    assert str(domains.observe("::ffff:10.0.0.1", "nonsense")) == "100::"


def test_a_domain_is_the_longest_known_prefix_or_else_a_wide_block(tmp_path):
    table = tmp_path / "prefixes"
    table.write_text("198.51.0.0/16 64500\n198.51.100.0/24 64501  # a customer\n")
    domains = Domains([], table)
    peers = "198.51.100.1", "198.51.7.1", "203.0.113.9", "2001:db8:1::1"
    found = [domains.domain(domains.observe(peer, "")) for peer in peers]
    assert found == ["AS64501", "AS64500", "203.0.0.0/16", "2001:db8::/32"]
    table.write_text("\n198.51.0.0/16\n")
    with pytest.raises(BadInput, match="line 2"):
        Domains([], table)


def test_an_identity_that_fails_its_first_probe_leaves_nothing_in_the_ledger():
    rig = Rig()
    liar = rig.device()
    liar.lie = lambda work, sums, proofs: (sums, flip_bit(proofs, 20))
    rig.run(5)
    assert rig.station.barred_s(liar)
    assert not [key for key in rig.store.records if key.startswith("credit/")]
