from collections import Counter
from ipaddress import ip_address, ip_network

from shoal.lab.fleet.roster import deal, draw_roster, prefix_table
from tests.lab.fleet.scenarios import group, make_scenario

GROUPS = (
    group(name="phones", count=300, network="carrier", networks=3, rtt_ms=[55, 130]),
    group(name="laptops", count=100, network="isp", networks=2),
    group(name="gpus", count=12, network="isp", networks=2),
)


def test_the_roster_follows_from_the_seed() -> None:
    roster = draw_roster(make_scenario(*GROUPS))
    assert roster == draw_roster(make_scenario(*GROUPS))
    assert len({profile.id for profile in roster + draw_roster(make_scenario(*GROUPS, seed=2))}) == 2 * 412


def test_only_the_prefix_table_tells_a_device_s_network() -> None:
    scenario = make_scenario(*GROUPS)
    table = {ip_network(prefix): asn for prefix, asn in map(str.split, prefix_table(scenario).splitlines())}
    roster = draw_roster(scenario)
    pairs = Counter(
        (profile.network, asn)
        for profile in roster
        for prefix, asn in table.items()
        if ip_address(profile.address) in prefix
    )
    assert sorted(pairs.values()) == [56, 56, 100, 100, 100]
    assert len({asn for _, asn in pairs}) == 5
    assert (
        len({profile.address.rsplit(".", 2)[0] for profile in roster if profile.network == "carrier-0"}) > 20
    )


def test_each_shard_gets_its_share_of_each_group() -> None:
    roster = draw_roster(make_scenario(*GROUPS))
    for shard in range(4):
        assert Counter(profile.group.name for profile in deal(roster, shard, 4)) == {
            "phones": 75,
            "laptops": 25,
            "gpus": 3,
        }
