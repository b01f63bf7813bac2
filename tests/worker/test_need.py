"""A device that is not needed is told so."""

from shoal.worker.need import Need
from tests.promises.rig import Rig


def test_only_a_device_whose_every_slice_has_three_other_holders_is_replaceable():
    rig = Rig()
    devices = [rig.device(), rig.device([0]), rig.device([0])]

    def verdicts():
        rig.warm_up()
        return [device.wire.listener.replaceable for device in devices]

    assert verdicts() == [False] * 3
    devices.append(rig.device([0]))
    assert verdicts() == [False, True, True, True]


def test_it_is_needed_while_it_works_or_cannot_be_replaced():
    need, credited = Need(), 0

    def verdicts(is_replaceable, pieces_per_minute):
        nonlocal credited
        seen = []
        for second in range(600):
            credited += 0 if second % 10 else pieces_per_minute // 6
            need.note(is_replaceable, credited, 1.0)
            seen.append(need.is_needed)
        return set(seen[120:])

    assert verdicts(False, 0) == {True}
    assert verdicts(True, 12) == {False}
    assert verdicts(True, 600) == {True}
