"""What a simulation reports."""

from dataclasses import asdict, dataclass

from shoal.lab.scenario import Expect


@dataclass
class Figures:
    """Times count from the end of the ramp. The first five stay 0 without a loss or a new version."""

    first_covered_at_s: float = 0.0
    covered_bound_s: float = 0.0
    uncovered_bound_slice_s: float = 0.0
    rolled_out_at_s: float = 0.0
    rollout_bound_s: float = 0.0
    incomplete_s: float = 0.0  # With no version that is covered in full.
    falsely_covered_s: float = 0.0  # The market called the model covered, for longer than it takes to notice.
    overloaded_until_s: float = 0.0
    overload_bound_s: float = 0.0
    least_carried_share: float = 1.0
    downloads: int = 0
    peak_downloads: int = 0
    moved_share: float = 0.0
    wiped_devices: int = 0
    downloads_last_quarter: int = 0
    stranger_origin_share: float = 0.0
    event_at_s: float = 0.0

    def report(self) -> dict[str, float]:
        fields = asdict(self)
        start = self.event_at_s
        ratios = {
            "overload_over_bound": (self.overloaded_until_s - start, self.overload_bound_s - start),
            "downloads_per_wiped": (self.downloads, self.wiped_devices),
        }
        return fields | {
            name: max(0.0, value) / bound for name, (value, bound) in ratios.items() if bound > 0
        }


def missed_limits(expect: Expect, figures: dict[str, float]) -> list[str]:
    over = [(name, "most", limit) for name, limit in expect.max.items() if figures.get(name, limit) > limit]
    under = [(name, "least", limit) for name, limit in expect.min.items() if figures.get(name, limit) < limit]
    return [
        f"missed: {name} is {figures[name]:g}, not at {end} {limit:g}" for name, end, limit in over + under
    ]
