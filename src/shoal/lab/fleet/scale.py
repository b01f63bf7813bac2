"""Between the toy slices that the product sees and the full-size ones that they stand for."""

from shoal.lab.scenario import Scenario

MATRICES_PER_EXPERT = 3


class Scale:
    """`toy_slice_bytes` is the size of the toy model's largest slice file."""

    def __init__(self, scenario: Scenario, toy_slice_bytes: int) -> None:
        model = scenario.model
        weights = MATRICES_PER_EXPERT * model.full_hidden * model.full_intermediate
        self.full_slice_bytes = model.experts_per_slice * weights
        self.full_per_toy_byte = self.full_slice_bytes / toy_slice_bytes
        self.origin_gbit = scenario.origin_gbit * scenario.download_speedup / self.full_per_toy_byte
        self._toy_slice_bytes = toy_slice_bytes

    def budget_bytes(self, budget_gb: float) -> int:
        """What a device offers the product: room for just as many slices as fit at full size."""
        return round(budget_gb * 1e9) * self._toy_slice_bytes // self.full_slice_bytes
