import contextlib

import pytest

from shoal.config import ports
from shoal.errors import BadInput
from tests.clusters import sharing_pages


def test_a_page_is_given_once_until_it_is_released(monkeypatch):
    with ports.releasing_ports():
        page = ports.reserve_ports(ports.PAGE_PORTS)
        monkeypatch.setattr(ports, "SEARCHED_PORTS", range(page, page + ports.PAGE_PORTS))
        with ports.releasing_ports(), pytest.raises(BadInput, match="found no 4 free ports"):
            ports.reserve_ports(4)
        markers = ports._reservations[-1:]
        assert markers[0].getsockname()[1] == page
    assert markers[0].fileno() == -1


def test_a_shared_page_stays_reserved_after_its_first_holder_lets_go(monkeypatch):
    with contextlib.ExitStack() as sharing:
        with ports.releasing_ports():
            page = ports.reserve_ports(4)
            sharing.enter_context(sharing_pages([page + 1]))
        monkeypatch.setattr(ports, "SEARCHED_PORTS", range(page, page + ports.PAGE_PORTS))
        with pytest.raises(BadInput, match="found no 4 free ports"):
            ports.reserve_ports(4)


def test_no_port_is_given_that_browsers_refuse(monkeypatch):
    """The highest of those is 10080."""
    monkeypatch.setattr(ports.random, "shuffle", list.sort)
    assert ports.reserve_ports(1) > 10080
