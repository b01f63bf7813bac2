"""A second dispatcher for `scheduler.py`, with which the first can split its cell."""

from functools import partial

from benchmarks.dispatch.one_layer_fleet import Emulated
from benchmarks.engine.busy_world import BusyWorld
from shoal.dispatch.roles.roles import Reached
from tests.engine.hosting import Link

HOP_S = 0.0003  # Each way, between the two.


class Standby(BusyWorld):
    """It has a core of its own, and the primary's clock."""

    now = property(lambda self: self._primary.now, lambda self, _: None)

    def __init__(self, primary, *arguments):
        self._primary, self.at = primary, primary.at
        super().__init__(*arguments)
        self.dispatcher._roles.spare_for = 0
        near = Link(lambda message: self.at(self.now + HOP_S, self.tell, far, message))
        far = Link(lambda message: self.at(self.now + HOP_S, primary.tell, near, message))
        primary.tell(near, Reached(0))
        for world in primary, self:
            world.dispatcher._cpu_clock = partial(getattr, world, "busy_s")

    def connect(self, device):
        """Returns the device's second connection, which shares its queues."""
        twin = Emulated(self, device.profile, device.cached)
        twin.timeline = device.timeline
        return twin
