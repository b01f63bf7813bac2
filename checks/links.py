"""The devices' uplinks, by which dispatchers decide whom to ask for sums, and whom for proofs."""

from typing import NamedTuple

THIN_BYTES_PER_S = 70_000  # About 2 ms for a toy's proof.


class Link(NamedTuple):
    delay_s: float
    proof_s_per_byte: float = 0.0


PLAIN = Link(0.02)  # Makes replies long enough to meet faults, and keeps records small.
THIN = Link(0.02, 1 / THIN_BYTES_PER_S)
FAR = Link(0.05)  # So that it is seldom asked for sums.
# Each of these liars is a little nearer than its honest rivals, so that it is asked first.
BLUFFERS, FRAMERS = THIN._replace(delay_s=0.012), Link(0.035)
