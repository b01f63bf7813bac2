from ipaddress import ip_address

import pytest

from shoal.system.addresses import block_of


@pytest.mark.parametrize(
    ("one", "other", "together"),
    [
        ("192.0.2.1", "192.0.2.2", False),
        ("192.0.2.1", "::ffff:192.0.2.1", True),
        ("::ffff:192.0.2.1", "::ffff:192.0.2.2", False),
        ("2001:db8:0:1::1", "2001:db8:0:1:ffff:ffff:ffff:ffff", True),
        ("2001:db8:0:1::1", "2001:db8:0:2::1", False),
    ],
)
def test_a_subscriber_is_one_address_or_one_slash_64(one, other, together):
    assert (block_of(ip_address(one)) == block_of(ip_address(other))) is together


def test_loopback_stays_loopback():
    assert all(block_of(ip_address(each)).is_loopback for each in ("::1", "127.0.0.9", "::ffff:127.0.0.1"))
