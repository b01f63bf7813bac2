"""What a running coordinator does with a new certificate."""

import asyncio
import contextlib
import ssl

import pytest
from cryptography import x509
from msgspec.structs import replace

from shoal.cluster.stores import member_settings
from shoal.config import tls
from shoal.deploy.certificates import make_authority, make_certificate
from shoal.deploy.deployment import add_coordinators
from shoal.deploy.rotation import renew_certificates
from shoal.process import certificates
from shoal.store.replicas import gate_http, mongod
from shoal.store.replicas.member import Member
from shoal.store.replicas.replica_set import OwnMember
from shoal.system import renewal
from shoal.system.durable import write_private


async def look_once():
    renewing = asyncio.create_task(renewal.renew_forever())
    for _ in range(5):
        await asyncio.sleep(0)
    renewing.cancel()
    await asyncio.wait([renewing])


every_slip = pytest.mark.parametrize("slip", ["another authority", "another coordinator", "a new authority"])


class Site:
    def __init__(self, folder):
        self._folder = folder / "ours"
        self.ours, self._neighbour = add_coordinators(self._folder, ["a.example", "b.example"], {})
        self._authority = (self._folder / "ca.pem").read_text(), (self._folder / "ca.key").read_text()

    def slip(self, how):
        if how == "a new authority":
            renew_certificates(self._folder, new_authority=True)
        else:
            [stranger] = add_coordinators(self._folder.with_name("theirs"), ["a.example"], {})
            source = stranger if how == "another authority" else self._neighbour
            write_private(self.ours.cert_file, source.cert_file.read_bytes())

    def renew(self):
        write_private(self.ours.cert_file, renewed := make_certificate("c0", ["a.example"], *self._authority))
        return renewed.encode()


def gates_tls(settings):
    return gate_http._tls(member_settings(settings), ssl.Purpose.CLIENT_AUTH)


@pytest.mark.parametrize("make_context", [tls.peer_security, tls.public_tls, gates_tls])
@every_slip
async def test_it_keeps_its_certificate_over_one_that_nobody_would_trust(
    tmp_path, monkeypatch, make_context, slip
):
    monkeypatch.setattr(renewal, "LOOK_S", 0)
    ours = (site := Site(tmp_path)).ours
    context, good = make_context(ours), ours.cert_file.read_bytes()
    site.slip(slip)
    await look_once()
    assert context and renewal.in_use[ours.cert_file] == good

    renewed = site.renew()
    await look_once()
    assert renewal.in_use[ours.cert_file] == renewed


@every_slip
async def test_a_store_member_has_its_mongod_reload_no_such_certificate(tmp_path, monkeypatch, slip):
    async def reload_certificate(self):
        reloaded.append(site.ours.cert_file.read_bytes())

    monkeypatch.setattr(mongod, "find_mongod", lambda: "mongod")
    monkeypatch.setattr(OwnMember, "reload_certificate", reload_certificate)
    site, reloaded = Site(tmp_path), []
    member = Member(member_settings(site.ours))
    async with (
        contextlib.aclosing(member._gates),
        contextlib.aclosing(member._own),
        contextlib.aclosing(member._set),
    ):
        site.slip(slip)
        await member._renew_certificate()
        renewed = site.renew()
        await member._renew_certificate()
    assert reloaded == [renewed]


async def test_after_a_restart_it_follows_the_new_authority(tmp_path, monkeypatch):
    monkeypatch.setattr(renewal, "LOOK_S", 0)
    [ours] = add_coordinators(tmp_path, ["a.example"], {})
    renew_certificates(tmp_path, new_authority=True)
    security = tls.peer_security(ours)
    renew_certificates(tmp_path, new_authority=False)
    await look_once()
    assert security and renewal.in_use[ours.cert_file] == ours.cert_file.read_bytes()


@every_slip
def test_the_roles_copy_follows_a_renewal_and_no_slip(tmp_path, slip):
    site = Site(tmp_path)
    good, trusted = site.ours.cert_file.read_bytes(), site.ours.ca_file.read_bytes()
    with certificates.copied(replace(site.ours, dir=tmp_path / "data")) as (roles, [copy]):
        site.slip(slip)
        copy.follow()
        assert (roles.cert_file.read_bytes(), roles.ca_file.read_bytes()) == (good, trusted)
        renewed = site.renew()
        copy.follow()
        assert roles.cert_file.read_bytes() == renewed
    assert not list((tmp_path / "data").iterdir())


def test_the_roles_copy_of_a_public_certificate_waits_for_its_key(tmp_path):
    files = {"public_cert_file": tmp_path / "public.pem", "public_key_file": tmp_path / "public.key"}
    for path, text in zip(files.values(), first := make_authority(), strict=True):
        write_private(path, text)
    with certificates.copied(replace(Site(tmp_path).ours, dir=tmp_path / "data", **files)) as (roles, copies):
        second = make_authority()
        for path, text, served in zip(files.values(), second, (first, second), strict=True):
            write_private(path, text)
            for copy in copies:
                copy.follow()
            assert tls.public_tls(roles) and served[0] in roles.public_cert_file.read_text()


@pytest.mark.parametrize(
    ("certificate_file", "key_file"),
    [
        ("\ufeff{certificate}{issuer}", "\ufeff{key}"),
        ("\ufeff{certificate}\ufeff{issuer}", "\ufeff{old_certificate}\ufeff{key}"),
        ("{old_key}{certificate}{issuer}", "{key}"),
        ("{certificate}{issuer}{old_key}", "{old_certificate}{key}"),
    ],
)
@pytest.mark.parametrize("line_end", ["\n", "\r\n"])
def test_the_roles_serve_whatever_pair_of_files_openssl_takes(tmp_path, certificate_file, key_file, line_end):
    (certificate, key), (old_certificate, old_key) = make_authority(), make_authority()
    parts = {"certificate": certificate, "key": key, "old_certificate": old_certificate, "old_key": old_key}
    parts["issuer"], _ = make_authority()
    files = {"public_cert_file": tmp_path / "public.pem", "public_key_file": tmp_path / "public.key"}
    for path, layout in zip(files.values(), (certificate_file, key_file), strict=True):
        write_private(path, layout.format(**parts).replace("\n", line_end).encode())
    settings = replace(Site(tmp_path).ours, dir=tmp_path / "data", **files)
    assert tls.public_tls(settings)
    with certificates.copied(settings) as (roles, _):
        assert tls.public_tls(roles)
        chain = x509.load_pem_x509_certificates(roles.public_cert_file.read_bytes())
    assert chain == x509.load_pem_x509_certificates((certificate + parts["issuer"]).encode())


def test_roles_read_the_files_themselves_if_no_copy_can_be_made(tmp_path):
    (tmp_path / certificates.FOLDER).touch()
    with certificates.copied(settings := replace(Site(tmp_path).ours, dir=tmp_path)) as made:
        assert made == (settings, [])
