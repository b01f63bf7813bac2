"""Which processes can do their work, and so whether the cluster can answer. No I/O and no clock."""

from collections.abc import Collection

from shoal.wire.cluster_map import ClusterMap


def cluster_obstacle(cluster_map: ClusterMap, unfit: Collection[str]) -> str | None:
    """What would stop any request, however many devices there are. `unfit` names processes."""
    if all(engine.name in unfit for engine in cluster_map.engines):
        return "no engine has loaded the model"
    served = {cell.layer for cell in cluster_map.cells if any(name not in unfit for name in cell.dispatchers)}
    if unserved := {cell.layer for cell in cluster_map.cells if not cell.only_drafts} - served:
        return f"no dispatcher can check layer {min(unserved)}"
    return None
