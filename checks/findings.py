"""The checks by name, and how each of them fared."""

from collections import Counter
from collections.abc import Collection, Mapping

CHECKS = {
    "exact": "a completed reply has the reference's text, scores, digest and finish reason",
    "exact: partial": "an unfinished reply is a prefix of the reference's, scores and all",
    "exact: queued": "a reply that waited in line is the reference's",
    "exact: shared prefix": "and one that began on cached pages",
    "exact: drafted": "and one that repeats itself, while engines kept and rejected drafts",
    "exact: tools": "and one that has to call a tool",
    "exact: choices": "and one choice of many, with the seed that is its own",
    "exact: moved": "and one that was under way while replies left a limping coordinator",
    "exact: one version": "a reply names one version, which was published",
    "exact: after publishing": "each published version completed a reply",
    "ends: in time": "a request ends before its deadline, unless its front is away",
    "ends: not early": "a deadline's error comes no sooner than is documented",
    "ends: kept alive": "both hold for a connection's second request",
    "ends: once": "nothing follows a reply's end",
    "ends: explicit errors": "an error is a documented one, and 429 and 503 carry Retry-After",
    "ends: true errors": "410, 429, 503 and 504 need a fault or a load that can cause that very error",
    "ends: too long": "a prompt that can never fit is refused, and not accepted",
    "ends: herd": "each request of a herd gets its reply or a documented error in time",
    "ends: restarts": "in a rolling restart, a long prompt gets its reply at the first front that takes it",
    "ends: siblings": "while one front is dead or hung, its siblings end every new request in time",
    "retry: named": "a completed reply gives its id and its seed in its headers, and again at its end",
    "retry: during": "an attempt that overlaps one on another front has its version and seed",
    "retry: after": "a later attempt has the same version and seed, and so the same answer",
    "retry: other content": "an id is accepted with one content only",
    "retry: no false conflict": "409 is given only to an id that was sent with other content",
    "retry: answer kept": "a completed answer lasts a day, unless its front died while saving it",
    "jobs: kept": "an accepted job gets all its replies, unless it is cancelled or out of time",
    "jobs: unwatched": "it ends although nobody asks for it",
    "jobs: exact": "that reply, its stream, and each line of a batch are the reference's",
    "jobs: once": "every front gives a job one ending, and one event for each sequence number",
    "jobs: one id": "its id makes no second job, and has the same answer without `background`",
    "jobs: in time": "no response is open after its deadline",
    "jobs: every line": "each line of a batch has one result",
    "jobs: private": "another account finds no such job",
    "recovers": "once the faults are over, each front completes a new request",
    "keys": "a request without a key is refused",
    "keys: revoked": "so is one with a revoked key, whichever disk comes back",
    "accounts": "another account's ids and prefixes are not one's own",
    "accounts: volunteers": "nor are another volunteer's, though they share their turns",
    "charges": "an account pays what its replies show, once for each id",
    "greed: all kinds": "each kind of costly request or connection got through to the cluster",
    "greed: answered": "a costly request gets its reply or a documented error, unless its front is away",
    "greed: ends": "its error is neither early nor late, 400 is for one past a limit, and its reply is named",
    "bystanders: in time": "others' requests at that front end before their deadlines meanwhile",
    "bystanders: served": "and while nothing else is amiss, a short one completes within 8 s at any front",
    "waits": "no token comes while a needed slice has no holder",
    "waits: named": "the refusal names the slice",
    "fenced: expired": "a result sent after its term ran out is not used",
    "fenced: revoked": "a result sent after its lease was withdrawn is not used",
    "fenced: for good": "a lease id that has ended never comes back",
    "lies: refused": "a wrong result is neither used nor credited",
    "lies: other version": "nor is one computed with another version's weights",
    "lies: barred": "after a wrong result or a forged claim, a connection has no lease for 50 s",
    "honest: never refused": "no right result or claim is called wrong",
    "credit: one fate": "a call has at most one fate, and only after its answer",
    "credit: distinct pieces": "no piece is issued to a device twice, but for those of a probe",
    "credit: false claims": "a forged or stolen claim is not credited",
    "credit: declined": "a right claim is not refused because its call was declined",
    "credit: probes": "calls go unpaid as probes only for new leases, and to idle devices",
    "credit: replays": "a device whose replays were acknowledged has no more than its work",
    "credit: durable": "no reading is less than what was acknowledged before it began",
    "credit: at most once": "no reading is more than the right work that was sent before it ended",
    "credit: all work": "each right result of a device that was not killed is acknowledged",
    "credit: claimed": "a claim for work that lost its connection is acknowledged",
    "credit: dispatcher died": "so is one for work whose dispatcher died before it told the fate",
    "credit: final": "each front's last reading is, to the piece, what was acknowledged",
    "split: sums alone": "a right sum without proofs is used, and never blamed",
    "split: proved first": "it is credited only after other calls have proved each of its pieces",
    "split: false sums": "a wrong sum without proofs is called wrong",
    "split: false proofs": "so is a wrong proof without sums",
    "split: hedged proofs": "proofs that were asked again in a call of their own are blamed only if wrong",
    "split: bundles": "several rows' right sums in one call are used, and never blamed",
    "split: false bundles": "a call with a wrong sum among several is called wrong",
    "compact: right": "a right compact proof is never blamed",
    "compact: colluding": "one that is flawless for the weights of a ring of liars is called wrong",
    "fleets: own model": "a reply is of the model that was named, whichever fleet was called",
    "fleets: forwarded": "and so is one from a front whose own fleet has another model",
    "fleets: other model": "an id that has had text gets none when it is sent again for another model",
    "fleets: claimed elsewhere": "a right claim at another fleet than the one that gave the work is credited",
    "mends: files": "a coordinator's damaged model files and check keys are whole again",
    "mends: slices": "a worker that restarts on damaged slices fetches them again",
    "mends: hangs": "a hung role is replaced",
    "mends: cells": "the cells follow cells_per_layer",
    "roles survive": "no role ends but by being killed, and none logs an exception",
    "workers survive": "no worker crashes, or ends with unsettled calls",
}
SPLIT_CHECKS = [name for name in CHECKS if name.startswith("split")]
COMPACT_CHECKS = [name for name in CHECKS if name.startswith("compact")]
CALM_CHECKS = ["exact: choices", "bystanders: served"]  # Only a calm is sure to reach these.
LIMP_CHECKS = ["exact: moved"]
SURGE_CHECKS = ["ends: herd", "ends: restarts"]
SIBLING_CHECKS = ["ends: siblings"]
JOB_CHECKS = [name for name in CHECKS if name.startswith("jobs")]
FLEET_CHECKS = [name for name in CHECKS if name.startswith("fleets")]
MODEL_CHECKS = ["fleets: forwarded", "fleets: other model"]  # These need two models.
HARM_CHECKS = ["mends: files", "mends: hangs", "mends: cells"]
# The docs say seconds. The rest is for a peer that an earlier fault has left starting.
MENDING_MS = {"mends: files": 40_000, "mends: hangs": 20_000, "mends: cells": 60_000}


class Findings:
    """Of `checks`, which has the meaning of each. The cases of the others in `CHECKS` are passed over."""

    def __init__(self, unsought: Collection[str] = (), checks: Mapping[str, str] = CHECKS) -> None:
        self._unsought, self.checks = unsought, checks
        self.cases: Counter[str] = Counter()
        self.violations: dict[str, list[str]] = {name: [] for name in checks}

    def expect(self, check: str, holds: object, *evidence: object) -> None:
        if check not in self.checks and check in CHECKS:
            return
        self.cases[check] += 1
        if not holds:
            self.violations[check].append(" ".join(map(str, evidence)))

    @property
    def broken(self) -> set[str]:
        return {name for name, violations in self.violations.items() if violations}

    @property
    def idle(self) -> set[str]:
        return {name for name in self.checks if not self.cases[name] and name not in self._unsought}

    @property
    def passed(self) -> bool:
        return not self.broken and not self.idle
