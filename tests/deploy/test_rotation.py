"""What a replaced secret can still do."""

import asyncio
import json
import time
from datetime import timedelta
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from shoal.api.request import parse_request
from shoal.config import tls
from shoal.config.secrets import GRACE_S, Secrets, read_secrets
from shoal.deploy.certificates import make_certificate
from shoal.deploy.deployment import add_coordinators
from shoal.dispatch.devices.handshake import Handshake, Venue
from shoal.dispatch.devices.tickets import Tickets, verify_ticket
from shoal.errors import BadInput
from shoal.front.ids.sealing import Sealing
from shoal.model.experts.work import BOTH, HEADER
from shoal.system import renewal
from shoal.system.durable import write_private
from shoal.wire import frames, messages
from shoal.wire.credentials import Credentials, seal_attestation
from tests.clusters import eventually

FIRST = Secrets(*["f" * 64] * 3)
DEVICE, HASHES, ONE_PIECE = "d" * 24, bytes(32), HEADER.pack(1, 1, 0, BOTH)


def claim(secrets, first=0, pieces=1, work=ONE_PIECE):
    ticket = Tickets(secrets.derive("tickets"), DEVICE, HASHES).issue(bytes(16), first, pieces, work, False)
    return frames.Claim(1, ticket, HASHES, work, b"", b"")


def pays(honoured, claim):
    return verify_ticket(honoured, DEVICE, claim) is not None


@pytest.mark.parametrize("honour_tickets", [False, True])
def test_it_lets_nobody_in_and_speaks_for_no_device(honour_tickets):
    second = FIRST.rotated(honour_tickets)
    for purpose in ("admin", "peers", "files", "store", "relay", "check", "content", "any later purpose"):
        assert second.derive(purpose) != FIRST.derive(purpose)
    thief, venue = Credentials("2" * 64), Venue("wss://here:1", second.derive("cluster id"))
    thief.attestation = seal_attestation(FIRST.derive("cluster id"), DEVICE, thief.public_key)
    with pytest.raises(BadInput, match="attestation"):
        Handshake(venue, SimpleNamespace()).on_frame(messages.encode(thief.hello(1, messages.Holdings([]))))


def test_its_tickets_prove_nothing_alone_and_devices_keep_them():
    second = FIRST.rotated()
    assert pays(second.for_tickets(), claim(second)) and not pays(second.for_tickets(), claim(FIRST))
    assert second.cluster_name == FIRST.cluster_name
    assert replace(FIRST, name="from 0.3").rotated().cluster_name == "from 0.3"


def test_tickets_that_the_operator_honours_end_while_the_dispatcher_runs(monkeypatch):
    second = FIRST.rotated(honour_tickets=True)
    honoured, later = second.for_tickets(), time.time() + GRACE_S + 1
    assert pays(honoured, claim(FIRST)) and second.cluster_name == FIRST.cluster_name
    monkeypatch.setattr(time, "time", lambda: later)
    assert pays(honoured, claim(second)) and not pays(honoured, claim(FIRST))


def test_a_later_choice_brings_no_ended_tickets_back():
    second = FIRST.rotated()
    third = second.rotated(honour_tickets=True)
    assert pays(third.for_tickets(), claim(second)) and not pays(third.for_tickets(), claim(FIRST))
    assert not pays(third.rotated().for_tickets(), claim(second))


def test_a_file_that_an_earlier_release_rotated_honours_nothing_and_keeps_its_name(tmp_path):
    old = {"founding": FIRST.founding, "current": "c" * 64, "admin": "a" * 64}
    write_private(tmp_path / "secret", json.dumps(old | {"retired": [[FIRST.founding, time.time()]]}))
    read = read_secrets(tmp_path / "secret")
    assert not pays(read.for_tickets(), claim(FIRST)) and read.cluster_name == FIRST.cluster_name


@pytest.mark.parametrize(
    "forgery", [{"pieces": 4_000_000_000}, {"pieces": 2}, {"pieces": 0}, {"first": 2**64 - 1}, {"work": b""}]
)
def test_even_the_secret_buys_only_the_pieces_that_the_work_has(forgery):
    assert not pays(FIRST.for_tickets(), claim(FIRST, **forgery))


def test_it_opens_no_later_answer_and_every_earlier_request_is_still_known():
    request = parse_request(b'{"prompt": "the sea"}', "completion")
    line = [FIRST, second := FIRST.rotated(), second.rotated()]
    sealings = [Sealing(each.derive_all("content"), each.derive("seeds")) for each in line]
    for made, maker in enumerate(sealings):
        content = maker.content("id", request)
        for held, holder in enumerate(sealings):
            seal = holder.seal_of_retry("id", request, content.hash)
            assert bool(seal and seal.open(content.seal.close(b"answer", b""), b"")) == (held >= made)


async def test_expiry_is_that_of_the_certificate_in_use(tmp_path, caplog):
    [settings] = add_coordinators(tmp_path, ["127.0.0.1"], {})
    authority = (tmp_path / "ca.pem").read_text(), (tmp_path / "ca.key").read_text()
    ending, renewed = (
        make_certificate("c0", ["127.0.0.1"], *authority, lifetime=timedelta(days=days)) for days in (3, 90)
    )
    files = {"public_cert_file": tmp_path / "public.pem", "public_key_file": tmp_path / "public.key"}
    settings = replace(settings, **files)
    for path in files.values():
        write_private(path, ending)
    context, renewing = tls.public_tls(settings), asyncio.create_task(renewal.renew_forever())
    write_private(files["public_cert_file"], renewed)
    await eventually(lambda: "the old certificate stays" in caplog.text)
    assert tls.first_expiry(settings)[0] < 4 * 86_400
    write_private(files["public_key_file"], renewed)
    await eventually(lambda: context and tls.first_expiry(settings)[0] > 80 * 86_400)
    renewing.cancel()
