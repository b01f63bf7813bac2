"""A device that is not needed is told so, and so is the operator."""

from types import SimpleNamespace

from shoal.dispatch.devices.need import Need
from shoal.worker.display import NOT_NEEDED, Display
from shoal.worker.downloads import NO_ASSIGNMENT
from tests.dispatch.test_register import Operator
from tests.promises.rig import Rig


def says_not_needed(device):
    display = Display(SimpleNamespace(slices={}), device.receipts)
    idle = {"downloads": SimpleNamespace(loading=None), "assignment": NO_ASSIGNMENT}
    display.worker = SimpleNamespace(lines={"only": device.wire.listener}, **idle)
    return display.state() == NOT_NEEDED


def verdicts(rig, devices, after_s):
    """Whether each is told that it is not needed. The operator's list must always agree."""
    for _ in range(after_s):
        rig.run(1)
        told, listed = list(map(says_not_needed, devices)), Operator(rig).rest()
        assert told == [listed[device.id].state == "unneeded" for device in devices]
    return told


def test_only_an_idle_device_whose_every_slice_has_three_other_holders_is_unneeded():
    rig = Rig()
    devices = [rig.device(), rig.device([0]), rig.device([0])]
    assert verdicts(rig, devices, 70) == [False] * 3
    devices.append(rig.device([0]))
    assert verdicts(rig, devices, 50) == [False] * 4
    assert verdicts(rig, devices, 20) == [False, True, True, True]


def test_a_few_calls_make_no_device_needed_again_but_many_do():
    rig = Rig()
    devices = [rig.device() for _ in range(4)]
    assert all(verdicts(rig, devices, 70))
    rig.finish(rig.chat([5], max_tokens=1))
    assert all(verdicts(rig, devices, 3))
    rig.finish(*(rig.chat() for _ in range(3)))
    assert not all(verdicts(rig, devices, 3))


def test_it_is_needed_while_it_works_or_cannot_be_replaced():
    need, now = Need(0), 0

    def verdicts(is_replaceable, pieces_per_minute):
        nonlocal now
        seen = []
        for second in range(600):
            now += 1
            need.new_pieces += 0 if second % 10 else pieces_per_minute // 6
            need.review(is_replaceable, now)
            seen.append(need.is_needed)
        return set(seen[120:])

    assert verdicts(False, 0) == {True}
    assert verdicts(True, 12) == {False}
    assert verdicts(True, 600) == {True}
