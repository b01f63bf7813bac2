"""A pool as the kernels see it. native/tables.h has the same names."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from shoal.dispatch.tables import Flags, Floats, Ints


@dataclass
class Lineup:
    number: int  # The pool's, as its rows have it.
    holders: int
    slices: int
    experts: int
    top_k: int
    input_bytes: int
    floor: int
    max_pieces: int
    slice_of: NDArray[np.uint16]  # For each expert.

    # By holder, nearest first.
    seats: Ints
    idle_s: Floats  # What a sum would take if nothing queued.
    holds: Flags  # And by slice.

    # The holders in the order in which they are offered proofs, and the rank of each.
    provers: Ints
    ranks: Floats

    # By slice.
    uncovered: Flags  # No holder that counts takes calls now.
    unserved: Flags  # Nor does any other.
    lowest_rank: Floats
    pieces_per_s: Floats

    # The kernels keep these. The first four are by slice.
    asked: Ints
    queued: Ints  # The proofs that the last deal left.
    served_at: Floats
    emptied_at: Floats
    booked_pieces: Floats  # For sums, and for proofs.

    # The rules, in this pool's times.
    most_passed_over: int
    stretch: float
    queue_weight: float
    longest_queue_s: float
    call_cost_s: float
    short_units: float
    short_trips: float
    least_unit_s: float
    batch_s: float  # Of proofs.
    linger_s: float
    rank_s: float
    repeated_cost: float
    least_slack_s: float
