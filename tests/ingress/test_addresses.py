import random
from ipaddress import ip_address, ip_network

import pytest

from shoal.dispatch.devices.prefix_table import PrefixTable
from shoal.errors import BadInput
from shoal.ingress.forwarding import Forwarding


def test_only_the_clusters_own_relay_may_name_an_address():
    ours, theirs = Forwarding([], b"ours"), Forwarding([], b"theirs")
    assert str(ours.observe("10.0.0.1", ours.vouch("192.0.2.7"))) == "192.0.2.7"
    for forged in (theirs.vouch("192.0.2.7"), "192.0.2.7", "192.0.2.7;", "é"):
        assert str(ours.observe("10.0.0.1", forged)) == "10.0.0.1"


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "utf-16"])
def test_the_longest_prefix_wins(tmp_path, encoding):
    draw = random.Random(1)
    starts = [ip_address(bytes(draw.choices([0, 1, 128], k=width))) for width in (4, 16) for _ in range(150)]
    networks = {
        ip_network((start, draw.randint(2, start.max_prefixlen)), strict=False) for start in starts[::2]
    }
    names = {network: f"AS{number}" for number, network in enumerate(networks)}
    lines = [f"{network}\t{name[2:]} # note\r\n" for network, name in names.items()]
    (tmp_path / "table").write_text("".join(lines), encoding)
    table = PrefixTable(tmp_path / "table")
    for address in starts:
        holding = [network for network in networks if address in network]
        assert table.network(address) == names.get(
            max(holding, key=lambda each: each.prefixlen, default=None)
        )


@pytest.mark.parametrize("line", ["10.0.0.1/8 1", "10.0.0.0/33 1", "10.0.0/8 1", "10.0.0.0/8", "::1/64 1"])
def test_a_bad_line_is_named(tmp_path, line):
    (tmp_path / "table").write_text(f"10.0.0.0/8 1\n\n{line}\n")
    with pytest.raises(BadInput, match="line 3"):
        PrefixTable(tmp_path / "table")


def test_the_cache_follows_the_table_and_outlives_damage(tmp_path):
    table, cache, address = tmp_path / "table", tmp_path / "cache.npz", ip_address("10.1.2.3")
    for number in (1, 2):
        table.write_text(f"10.0.0.0/8 {number}\n")
        assert PrefixTable(table, cache).network(address) == f"AS{number}"
    whole, inode = cache.read_bytes(), cache.stat().st_ino
    assert (PrefixTable(table, cache).network(address), cache.stat().st_ino) == ("AS2", inode)
    for damaged in (b"", whole[:-40], whole.replace(b"\x0a\0\0\0", b"\x0b\0\0\0")):
        cache.write_bytes(damaged)
        assert PrefixTable(table, cache).network(address) == "AS2"
