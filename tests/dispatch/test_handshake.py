"""What one cluster learns from a device is of no use at another."""

import contextlib
from types import SimpleNamespace

import pytest

from shoal.dispatch.devices.handshake import Handshake, TurnedAway, Venue
from shoal.errors import BadInput
from shoal.wire import messages
from shoal.wire.credentials import Credentials, seal_attestation

HERE, THERE = Venue("wss://here:1", b"here"), Venue("wss://there:1", b"there")
OLD_ID = "a" * 24


def greet(venue, credentials):
    heard = []
    handshake = Handshake(venue, SimpleNamespace(send=heard.append))
    assert handshake.on_frame(messages.encode(credentials.hello(1, messages.Holdings([])))) is None
    return lambda signature: handshake.on_frame(messages.encode(signature)), messages.decode_to_device(*heard)


@pytest.fixture
def device():
    return Credentials("1" * 64)


def test_a_signed_challenge_admits(device):
    answer, challenge = greet(HERE, device)
    assert answer(device.sign(HERE.url, challenge)).key == device.public_key


def test_a_replayed_signature_does_not(device):
    _, earlier = greet(HERE, device)
    answer, _ = greet(HERE, device)
    with pytest.raises(BadInput, match="signature"):
        answer(device.sign(HERE.url, earlier))


def test_nor_one_that_another_cluster_got_by_relaying_the_challenge(device):
    answer, challenge = greet(HERE, device)
    with pytest.raises(BadInput, match="signature"):
        answer(device.sign(THERE.url, challenge))


def test_only_the_clusters_own_fronts_may_relay(device):
    venue = HERE._replace(fronts=lambda: ["https://here"])
    answer, challenge = greet(venue, device)
    signed_there = device.sign(HERE.url, challenge, relay="https://there")
    for signature in (signed_there, messages.Signature(signed_there.ed25519, "https://here")):
        with pytest.raises(BadInput):
            answer(signature)
    assert answer(device.sign(HERE.url, challenge, relay="https://here"))


def test_nor_another_keys(device):
    answer, challenge = greet(HERE, device)
    with pytest.raises(BadInput, match="signature"):
        answer(Credentials("2" * 64).sign(HERE.url, challenge))


def test_an_attestation_is_good_for_one_cluster_and_one_key(device):
    thief = Credentials("2" * 64)
    device.attestation = thief.attestation = seal_attestation(HERE.cluster_secret, OLD_ID, device.public_key)
    answer, challenge = greet(HERE, device)
    assert answer(device.sign(HERE.url, challenge)).attestation.device == device.id == OLD_ID
    for venue, credentials in ((THERE, device), (HERE, thief)):
        with pytest.raises(BadInput, match="attestation"):
            greet(venue, credentials)


def test_a_private_cluster_admits_only_who_proves_its_key_for_this_connection(device):
    venue, owners = HERE._replace(cluster_key="ours"), Credentials("2" * 64)
    owners.cluster_key = "ours"
    answer, challenge = greet(venue, owners)
    overheard = owners.sign(HERE.url, challenge)
    assert answer(overheard) and b"ours" not in messages.encode(overheard)
    for device.cluster_key in None, "theirs":
        answer, challenge = greet(venue, device)
        signature = device.sign(HERE.url, challenge)
        for each in signature, messages.Signature(signature.ed25519, admission=overheard.admission):
            with pytest.raises(TurnedAway, match="private"):
                answer(each)


def test_a_secret_admits_nobody():
    hello = b'{"type":"hello","protocol":1,"secret":"%s","budget_bytes":1}' % (b"1" * 64)
    with pytest.raises(TurnedAway, match="upgrade"):
        Handshake(HERE, None).on_frame(hello)


@pytest.mark.parametrize(
    ("url", "origins", "relay", "admits"),
    [
        (HERE.url, ["*", "https://Tunnel.example:443/"], "https://tunnel.example", True),
        (HERE.url, ["*"], "https://tunnel.example", False),
        (HERE.url, [], "http://localhost:9000", False),
        ("ws://127.0.0.1:1", [], "http://localhost:9000", True),
        ("ws://127.0.0.1:1", [], "https://tunnel.example", False),
        ("ws://127.0.0.1:1", [], "http://[", False),
    ],
)
def test_a_tunnel_may_relay_if_it_is_named_or_leads_from_loopback_to_loopback(
    device, url, origins, relay, admits
):
    answer, challenge = greet(Venue(url, b"here", allowed_origins=origins), device)
    with contextlib.nullcontext() if admits else pytest.raises(BadInput, match="relayed"):
        assert answer(device.sign(url, challenge, relay=relay))
