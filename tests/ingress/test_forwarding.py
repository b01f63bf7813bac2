"""However a trusted proxy writes a caller's address, a ban finds it."""

from ipaddress import ip_address

import pytest

from shoal.cluster.bans import Bans
from shoal.ingress.forwarding import Forwarding
from shoal.system.addresses import forwarded_for

FORWARDING = Forwarding(["10.0.0.0/8"], b"secret")


def caller(*lines, peer="10.0.0.1"):
    return FORWARDING.observe(peer, forwarded_for(line.split(": ") for line in lines))


@pytest.mark.parametrize("header", ["X-Forwarded-For: {}", "x-real-ip: {}", 'Forwarded: by=_a;For="{}";a=b'])
def test_each_spelling_is_the_same_caller(header):
    spellings = {
        "192.0.2.7": ["{}", "{}:80", "::ffff:{}", "::ffff:{}:80", "[::ffff:{}]:50123"],
        "2001:db8::7": ["{}", "[{}]", "[{}]:80", "{}:50123", "{}%eth0", "[{}%2]:80"],
    }
    for address, forms in spellings.items():
        for line in (header.format(form.format(address)) for form in forms):
            lines = header.format("198.51.100.1"), line, header.format("10.0.0.2:443")
            assert caller(line) == caller(*lines) == ip_address(address), line
            assert caller(line, peer="203.0.113.9") == ip_address("203.0.113.9")


@pytest.mark.parametrize("port", [1, 80, 443, 9999, 50123])
@pytest.mark.parametrize("ban", ["2001:db8::7", "2001:db8::", "2001:db8:1:2:3::7", "2001:DB8::A:b:c:d/64"])
def test_a_ban_finds_an_ipv6_caller_whose_port_has_no_brackets_also_through_the_relay(ban, port):
    bans, host = Bans().with_ban(ban, True), ban.partition("/")[0]
    for line in f"X-Forwarded-For: {host}:{port}", f'Forwarded: for="{host}:{port}"':
        for address in caller(line), FORWARDING.observe("127.0.0.1", FORWARDING.vouch(str(caller(line)))):
            assert bans.has_address(address)
            assert not Bans().with_ban("2001:db8:9::7", True).has_address(address)


def test_an_address_that_can_have_no_port_is_read_one_way():
    bans = Bans().with_ban("2001:db8::7", True)
    assert not bans.has_address(caller("X-Forwarded-For: [2001:db8::7:443]"))
    assert not bans.has_address(caller(peer="2001:db8::7:443"))


def test_a_caller_cannot_outbid_its_proxy_with_another_header():
    lines = "Forwarded: for=198.51.100.1", "X-Real-IP: 198.51.100.1", "X-Forwarded-For: 192.0.2.7"
    assert caller(*lines) == ip_address("192.0.2.7")


@pytest.mark.parametrize("hop", ["unknown", "_hidden", "unix:", "192.0.2", "", "é"])
def test_an_unreadable_caller_is_under_every_ban_also_through_the_relay(hop):
    address = caller(f"X-Forwarded-For: 198.51.100.1,{hop}")
    assert FORWARDING.observe("127.0.0.1", FORWARDING.vouch(str(address))) == address
    assert Bans().with_ban("192.0.2.7", True).has_address(address)
    assert not Bans().has_address(address)


@pytest.mark.parametrize("line", ['Forwarded: for=192.0.2.7;host="{}"', 'Forwarded: host="{}";for=192.0.2.7'])
@pytest.mark.parametrize(
    "host", ["a,for={}", "a;for={}", "a;for={};b=", 'a\\";for={};b=\\"', 'a,for={};b=\\"']
)
def test_a_host_name_of_the_callers_choosing_hides_no_address(line, host):
    assert Bans().with_ban("192.0.2.7", True).has_address(caller(line.format(host.format("198.51.100.1"))))


@pytest.mark.parametrize(
    "hop", ["proto=https;;for={}", "for={};;proto=https", "for=_a,\tproto=https;for={}", "x.y=1;for={}"]
)
def test_every_legal_form_of_a_hop_is_read(hop):
    assert str(caller("Forwarded: " + hop.format("192.0.2.7"))) == "192.0.2.7"


@pytest.mark.parametrize("name, hop", [("Forwarded", "for=192.0.2.1"), ("X-Forwarded-For", "192.0.2.1")])
def test_only_the_last_hops_are_read(name, hop):
    hops = forwarded_for([(name, "," * 8000)] * 3 + [(name, hop)]).split(",")
    assert (len(hops), hops[-1]) == (16, "192.0.2.1")
