"""Between the toy slices that the product sees and the full-size ones that they stand for."""

from shoal.lab.scenario import Scenario


class Scale:
    """`toy_slice_bytes` is the size of the toy model's largest slice file."""

    def __init__(self, scenario: Scenario, toy_slice_bytes: int) -> None:
        self.full_slice_bytes = scenario.model.full_slice_bytes
        self.full_per_toy_byte = self.full_slice_bytes / toy_slice_bytes
        self.origin_gbit = scenario.origin_gbit * scenario.download_speedup / self.full_per_toy_byte
        self._toy_slice_bytes = toy_slice_bytes

    def budget_bytes(self, budget_gb: float) -> int:
        """What a device offers the product: room for just as many slices as fit at full size."""
        return round(budget_gb * 1e9) * self._toy_slice_bytes // self.full_slice_bytes
