"""An engine that uses only its own coordinator's dispatchers. It goes with `own_dispatchers_steward`.

It saves a row the hop between coordinators, but on loopback it made 13% fewer tokens, at a p99 gap of 0.46 s
against 0.30 (journal/dispatchers.md). Try it where that hop is slow and coordinators are few.
"""

from msgspec.structs import replace

from shoal.engine import service
from shoal.engine.rules import Rules
from shoal.process.role import run_role
from shoal.wire.cluster_map import Cell, ClusterMap


class OwnDispatchersService(service.EngineService):
    def on_map(self, cluster: ClusterMap) -> None:
        own = {
            process.name for process in cluster.dispatchers if process.coordinator == self._role.settings.name
        }
        cells = [Cell(cell.layer, tuple(own.intersection(cell.dispatchers))) for cell in cluster.cells]
        super().on_map(replace(cluster, cells=cells))


if __name__ == "__main__":
    run_role("engine", lambda role: OwnDispatchersService(role, Rules(), None).serve())
