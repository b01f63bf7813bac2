"""What the cluster's map means for one dispatcher: its layers, and what to tell a device."""

from collections.abc import Callable

from shoal.dispatch.devices.slice_cache import short_hashes_of
from shoal.dispatch.judging.keyring import Keyring
from shoal.dispatch.planning.layer import ServedLayer
from shoal.model.format import Manifest
from shoal.wire.cluster_map import ClusterMap, cells_by_id, layer_of
from shoal.wire.market_messages import Grant
from shoal.wire.messages import Assignment, Offer


class Duties:
    def __init__(self, name: str, cluster: ClusterMap, manifest_of: Callable[[str], Manifest]) -> None:
        places = cells_by_id(cluster.cells)
        self.cells = {cell for cell, place in places.items() if name in place.dispatchers}
        self.epoch, self.serving, self._cluster = cluster.epoch, cluster.serving, cluster
        self.dispatcher_count = max(1, len({name for cell in cluster.cells for name in cell.dispatchers}))
        self._manifests = {version: manifest_of(version) for version in cluster.versions}
        infos = [info for each in self._manifests.values() for layer in each.slices for info in layer]
        self._offers = {info.hash: Offer(info.hash, info.size_bytes) for info in infos}
        self.offered = short_hashes_of(self._offers)
        self.slice_names = {info.hash: info.name for info in infos}
        urls = {process.name: process.device_url for process in cluster.dispatchers}
        self._urls = {
            cell: [urls[name] for name in place.dispatchers if name in urls] for cell, place in places.items()
        }
        self._origins = sorted({coordinator.origin_url for coordinator in cluster.coordinators})

    def pool_keys(self) -> set[tuple[int, str]]:
        return {
            (cell, version)
            for cell in self.cells
            for version, manifest in self._manifests.items()
            if layer_of(cell) < len(manifest.slices)
        }

    def load_layer(self, cell: int, version: str, keyring: Keyring) -> ServedLayer | None:
        """None while some of its keys are missing here."""
        manifest, index = self._manifests[version], layer_of(cell)
        found = [keyring.get(info.hash) for info in manifest.slices[index]]
        known = [entry for entry in found if entry]
        if len(known) < len(found):
            return None
        keys, stored = [each.keys for each in known], [each.stored for each in known]
        return ServedLayer(manifest, index, known[0].checker, keys, stored)

    def assignment(self, grant: Grant, order: tuple[int, int]) -> Assignment | None:
        """None if the grant is for another map than this one."""
        if any(cell not in self._urls or slice_hash not in self._offers for cell, slice_hash in grant.slots):
            return None
        return Assignment(
            order=(*order, self._cluster.epoch, self._cluster.serial),
            slices=[self._offers[slice_hash] for _, slice_hash in grant.slots],
            dispatchers=sorted({url for cell, _ in grant.slots for url in self._urls[cell]}),
            origins=self._origins,
            idle_reason=grant.idle_reason,
        )
