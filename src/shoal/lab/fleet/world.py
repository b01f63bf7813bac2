"""What all the devices of a shard have in common."""

import random
from pathlib import Path

import aiohttp

from shoal.lab.fleet.backlog import Backlog
from shoal.lab.fleet.charges import Charges
from shoal.lab.fleet.origin import EmulatedOrigin, SliceLibrary
from shoal.lab.fleet.plan import FleetFolder, FleetPlan
from shoal.lab.fleet.scale import Scale
from shoal.lab.fleet.tally import Tally
from shoal.lab.fleet.timers import Timers


class World:
    def __init__(self, plan: FleetPlan, shard: int, folder: Path, http: aiohttp.ClientSession) -> None:
        self.urls, self.http = plan.urls, http
        self.rng: random.Random = plan.scenario.stream("shard", plan.machine, shard)
        self.is_folded, self.is_paced = plan.scenario.model.folded, plan.scenario.paced
        self.scale = Scale(plan.scenario, plan.toy_slice_bytes)
        self.charges = Charges(plan.scenario.model)
        self.library = SliceLibrary(http)
        self.origin = EmulatedOrigin(plan, shard, FleetFolder(folder).download_counts)
        self.timers, self.backlog = Timers(), Backlog()
        self.tally = Tally()
