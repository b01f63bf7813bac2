"""The fence, judged from outside: an engine is told nothing that results under live leases don't support.

It reads only frames and messages, so it does not matter when, or in which step, a result is used.
"""

import itertools

from shoal.model.experts.work import COUNT, HEADER, PICK, PROOFS, SUMS, input_bytes
from shoal.wire.row_messages import ExpertOutput, Keep, Rows, Verdict


def pieces_by_row(data, hidden, start=0):
    """A piece is named by its row's input and its pick."""
    while start < len(data):
        picks_at = start + input_bytes(hidden) + COUNT.size
        row = data[start : picks_at - COUNT.size]
        start = picks_at + PICK.size * COUNT.unpack_from(data, picks_at - COUNT.size)[0]
        yield [(row, data[at : at + PICK.size]) for at in range(picks_at, start, PICK.size)]


class Witness:
    def __init__(self, hidden_of):
        self.moment = itertools.count().__next__
        self._hidden_of, self._bundles = hidden_of, {}
        self._called_at = {SUMS: {}, PROOFS: {}}  # For each piece, its latest call that was answered in time.

    def on_request(self, link, message):
        if isinstance(message, Rows):
            rows = list(pieces_by_row(message.rows, self._hidden_of(message.version)))
            self._bundles[link, message.bundle] = self.moment(), rows
        elif isinstance(message, Keep) and (link, message.bundle) in self._bundles:
            del self._bundles[link, message.bundle][1][message.rows :]

    def on_leased_result(self, work, hidden, called_at):
        wants = HEADER.unpack_from(work)[3]
        for piece in itertools.chain(*pieces_by_row(work, hidden, HEADER.size)):
            for kind, latest in self._called_at.items():
                if wants & kind and latest.get(piece, -1) < called_at:
                    latest[piece] = called_at

    def on_answer(self, link, message):
        if isinstance(message, ExpertOutput):
            self._require(SUMS, link, message.bundle, "a sum was used without a lease")
        if (isinstance(message, ExpertOutput) and message.checked) or (
            isinstance(message, Verdict) and message.right
        ):
            self._require(PROOFS, link, message.bundle, "a bundle was confirmed by a proof without a lease")
            del self._bundles[link, message.bundle]

    def _require(self, kind, link, bundle, complaint):
        asked_at, rows = self._bundles[link, bundle]
        latest = self._called_at[kind]
        assert all(latest.get(piece, -1) > asked_at for row in rows for piece in row), complaint
