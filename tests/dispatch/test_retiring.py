"""A dispatcher's collector almost never runs, so what has ended must be freed without it."""

import gc
import weakref

import pytest

from tests.promises.rig import Rig


@pytest.fixture
def no_collector():
    gc.disable()
    yield
    gc.enable()


def test_a_retired_versions_check_keys_are_freed(no_collector):
    rig = Rig()
    leaver, _ = rig.device(), rig.phones()
    rig.warm_up()
    rig.finish(rig.chat())
    leaver.alive = False
    leaver.wire.close()
    policies = rig.station.dispatcher._planner.policies
    keys = [weakref.ref(each) for policy in policies.values() for each in policy.pool.layer.keys]
    rig.station.follow([])
    rig.run(5)
    assert keys and not any(each() for each in keys)
