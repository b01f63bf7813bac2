"""What a simulation reports.

`shoal bench` reports the first group too, though it counts a slow holder as covering its slices. No bound
allows time to notice a loss.

    lost_slices               of the worst loss or a cold start: the slices without a holder
    covered_bound_s           when origin, links, room and returning caches could have covered them
    first_covered_at_s        when all were first covered
    first_copies_s            from that loss until each of its slices had a holder
    first_copies_over_bound   that time, over its bound
    covered_over_bound        the same, for the time until all had a holder at once
    uncovered_over_bound      the same, for uncovered slice-seconds
    rolled_out_at_s           when the last version served; none, if it never did
    rollout_bound_s           when it could first have been covered
    rollout_allowed_s         three times the origin's time for three copies of each changed slice, plus two
                              downloads on the median link; `rollout_over_allowed` is over that
    moved_share               downloads that displaced a slice, but not for a rollout, over the devices

    overloaded_until_s        when demand last exceeded a slice's capacity
    overload_over_bound       that, over the time to download what lacks
    least_carried_share       the lowest share of demand within capacity
    rollout_sent_tb           what the origin sent from the last publish until that version served
    incomplete_s              time with no complete version
    falsely_covered_s         time in which the market wrongly said that there was one
    stranger_origin_share     of what the origin could have sent
"""

from dataclasses import asdict, dataclass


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
    rollout_sent_tb: float = 0.0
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
