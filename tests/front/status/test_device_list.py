import msgspec
import pytest
from msgspec.structs import replace

from shoal.cluster.bans import Bans
from shoal.config.secrets import admin_key
from shoal.front.status.device_list import DeviceList, Query
from shoal.wire.bearer import bearer
from shoal.wire.listing_messages import DETAILS, SORTS, ListedDevice


def joined(*accounts, bans=Bans()):  # noqa: B008
    fleet = DeviceList(bans)
    for number, account in enumerate(accounts):
        fleet.add(f"d{number}", [account])
    return [each for some in fleet.in_parts(2) for each in some]


def test_a_device_is_listed_once_with_its_worst_state_and_all_its_offences():
    (device,) = joined(
        ListedDevice("a", "gone", offences=1, offence="a wrong result"),
        ListedDevice("a", "serving", idle_s=0, offences=2),
        ListedDevice("a", "slow", idle_s=50, pieces_per_s=9),
        ListedDevice("a", "slow", idle_s=1, pieces_per_s=2),
    )
    assert (device.state, device.dispatcher, device.pieces_per_s) == ("slow", "d3", 2)
    assert (device.offences, device.offence) == (3, "a wrong result")


def test_bans_show_while_they_hold_whoever_remembers_the_device():
    bans = Bans().with_ban("f" * 24, True).with_ban("192.0.2.0/24", True)
    accounts = ListedDevice("a", "gone", address="192.0.2.7"), ListedDevice("lifted", "gone", address="::2")
    assert [(each.device, each.state) for each in joined(*accounts, bans=bans)] == [
        ("a", "banned"),
        ("f" * 24, "banned"),
    ]


FLEET = [
    ListedDevice(
        "a1", "serving", owner="Zoë", address="192.0.2.7", slices=("layer 13, experts 0-7",), pieces_per_s=9
    ),
    ListedDevice("b1", "slow", name="Rig", address="2001:db8::1", network="AS1", pieces_per_s=2),
    ListedDevice("c1", "banned", version="0.2.1", offences=1),
]


@pytest.mark.parametrize(
    ("query", "ids"),
    [
        ({}, "c1 b1 a1"),
        ({"device": " B"}, "b1"),
        ({"state": "serving,banned"}, "c1 a1"),
        ({"owner": "ZOE\u0308"}, "a1"),
        ({"name": "ri", "network": "AS1"}, "b1"),
        ({"address": "192.0.2.0/24"}, "a1"),
        ({"address": "2001:DB8::/32"}, "b1"),
        ({"version": "0.2.1"}, "c1"),
        ({"slice": "layer 13, experts 0-7"}, "a1"),
        ({"slice": "Layer 13 "}, "a1"),
        ({"slice": "layer 1"}, ""),
        ({"sort": "slow"}, "b1 a1 c1"),
        ({"sort": "fast", "limit": 1}, "a1"),
    ],
    ids=str,
)
def test_filters_and_orders(query, ids):
    query = Query(**query)
    assert [
        each.device for each in query.merge([query.select(FLEET[:2]), query.select(FLEET[2:])])
    ] == ids.split()


@pytest.mark.parametrize(
    "wishes",
    [
        *({"sort": sort} for sort in SORTS),
        *({field: "2"} for field in ("owner", "name", "network", "version", "slice")),
        {"address": "::2"},
    ],
    ids=str,
)
def test_a_query_asks_for_each_detail_that_it_reads(wishes):
    def chosen(numbers, details):
        devices = [
            ListedDevice(id, "serving", "", *[f"{n}"] * 2, f"::{n}", *[f"{n}"] * 2, n, (f"{n}",) * n, n, n, n)
            for id, n in zip("abc", numbers, strict=True)
        ]
        blanks = {field: getattr(ListedDevice("", ""), field) for field in DETAILS - details}
        return [each.device for each in query.select([replace(each, **blanks) for each in devices])]

    query = Query(**wishes)
    assert chosen([2, 3, 1], query.details) == chosen([2, 3, 1], DETAILS)


@pytest.mark.parametrize("sort", SORTS)
def test_an_order_does_not_depend_on_who_answered_first(sort):
    assert Query(sort=sort).select(FLEET) == Query(sort=sort).select(FLEET[::-1])


@pytest.mark.parametrize(
    "query",
    [{"state": "bad"}, {"address": "here"}, {"address": "f" * 24}, {"limit": -1}, {"device": "attic"}],
)
def test_a_filter_that_can_match_nothing_is_refused(query):
    with pytest.raises(msgspec.ValidationError):
        msgspec.convert(query, Query)


async def test_dispatchers_that_are_dead_or_do_not_know_the_question_are_named(rig):
    rig.engines[0].die()
    rig.roles[0].map.dispatchers = rig.roles[0].map.engines[:2]
    admin = bearer(admin_key(rig.roles[0].settings))
    async with rig.session.get(f"{rig.urls[0]}/v1/devices", headers=admin) as response:
        assert (await response.json())["unanswered"] == [engine.name for engine in rig.engines[:2]]
