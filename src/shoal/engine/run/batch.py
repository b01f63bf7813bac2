"""From passes to a batch of orders, and back. Both happen on the event loop. A backend runs in between."""

import logging
from array import array
from collections import deque
from collections.abc import Iterator
from time import perf_counter

import msgspec

from shoal.engine.chat import Lead, Pass
from shoal.engine.drafts.multi_token import Chain
from shoal.engine.version import Version
from shoal.model.arithmetic import Floats
from shoal.model.experts.proof import mix_totals
from shoal.model.trunk.arena import DRAFT_HEAD, FIELDS, FIRST, FOLLOW_ITSELF, FOLLOW_MODEL, HEAD, ORDER
from shoal.model.trunk.client import TrunkClient
from shoal.text.facts import ValueRefused
from shoal.text.grammar import GrammarFailed
from shoal.text.sampler import Pick

log = logging.getLogger(__name__)

_order = ORDER.pack


class Batch(msgspec.Struct, gc=False):
    is_urgent: bool
    version: Version
    orders: bytes
    weight: float
    expected_s: float = 0.0
    took_s: float = 0.0  # Once it is computed.


def compute(batch: Batch) -> None:
    """In any thread, for a trunk that runs in this process."""
    began, backend = perf_counter(), batch.version.trunk.backend
    assert backend
    backend.run(batch.orders)
    batch.took_s = perf_counter() - began


def write_orders(version: Version, passes: list[Pass], held_back: list[Pass]) -> tuple[bytes, float]:
    """Returns them with their weight. Passes that can't go yet are added to `held_back`."""
    trunk, layers, width, orders, weight = version.trunk, version.layers, version.width, [], 0.0
    number, opened, outputs, size = trunk.number, trunk.open, trunk.expert_output, trunk.output_bytes
    for pass_ in passes:
        if not pass_.live:
            continue
        if 0 < (layer := pass_.layer) < layers:
            slot, rows = pass_.slot, pass_.rows
            mix_totals(pass_.totals or b"", width, outputs[slot * size : (slot + rows) * size])
            orders.append(_order(number, layer, slot, slot, rows, pass_.start, 0, pass_.urgency))
            weight += pass_.weight
        elif order := (_order_end if layer else _order_start)(pass_, trunk):
            orders.append(order)
            weight += (2 + pass_.scored) * version.head_weight if pass_.logits >= 0 else pass_.weight
        else:
            held_back.append(pass_)
            continue
        opened[pass_.slot] = pass_
    return b"".join(orders), weight


class Returns:
    """Takes passes back from computed batches. What one turn can't sample waits for the next."""

    def __init__(self, turn_logits: int) -> None:
        self.unsampled = deque[Pass]()  # Their orders still count as out.
        self._turn_logits = self._left_logits = turn_logits

    def take_back(self, batch: Batch) -> Iterator[tuple[Pass, bytes]]:
        """The live passes, each with its rows for the experts.

        After the last layer they have no rows. A head gives a pass its `picks`, and the module its `lead`.
        """
        trunk, layers = batch.version.trunk, batch.version.layers
        opened, routed, size = trunk.open, trunk.routed, trunk.routed_bytes
        for slot in memoryview(batch.orders).cast("i")[FIRST::FIELDS]:
            pass_: Pass = opened.pop(slot)
            if not pass_.live:
                pass_.on_last_order_back()
            elif pass_.layer < layers:
                yield pass_, routed[slot * size : (slot + pass_.rows) * size].tobytes()
            elif pass_.logits >= 0 and self._left_logits <= 0:
                opened[slot] = pass_
                self.unsampled.append(pass_)
            else:
                yield self._read(pass_), b""

    def next_turn(self) -> Iterator[Pass]:
        self._left_logits = self._turn_logits
        while self.unsampled and self._left_logits > 0:
            pass_ = self.unsampled.popleft()
            del pass_.version.trunk.open[pass_.slot]
            if pass_.live:
                yield self._read(pass_)
            else:
                pass_.on_last_order_back()

    def _read(self, pass_: Pass) -> Pass:
        if pass_.logits >= 0:
            self._left_logits -= pass_.scored * pass_.version.shape.vocab
        _read_end(pass_, pass_.version.trunk)
        return pass_


def _order_start(pass_: Pass, trunk: TrunkClient) -> bytes:
    if pass_.chat.abandoned or not _take_slots(pass_, trunk):
        return b""
    slot, rows = pass_.slot, pass_.rows
    trunk.tokens[slot : slot + rows] = array("i", pass_.chat.token_buffer.tokens[pass_.start : pass_.end])
    return _order(trunk.number, 0, slot, slot, rows, pass_.start, 0, pass_.urgency)


def _take_slots(pass_: Pass, trunk: TrunkClient) -> bool:
    if pass_.slot < 0:
        pass_.slot = trunk.slots.take(pass_.rows, pass_.is_reply)
        if pass_.slot < 0:
            return False
        trunk.list_pages(pass_.slot, pass_.pages(0))
    return True


def _order_end(pass_: Pass, trunk: TrunkClient) -> bytes:
    """For a head, or for the multi-token module, which follows it."""
    is_head, is_chain = pass_.scored and pass_.picks is None, isinstance(pass_, Chain)
    if (pass_.chat.abandoned and not is_head) or not _take_slots(pass_, trunk):
        return b""
    slot, end, size = pass_.slot, pass_.slot + pass_.rows, trunk.output_bytes
    if is_chain or pass_.picks is None:  # Else its slots have them since its head.
        # Without a module, only the scored rows have been to the last layer's experts.
        first = slot if trunk.multi_token else end - pass_.scored
        mix_totals(pass_.totals or b"", pass_.version.width, trunk.expert_output[first * size : end * size])
    if is_chain:
        assert pass_.lead
        trunk.arena.hidden[slot] = pass_.lead.hidden
    if is_head:
        pass_.logits = trunk.logits_rows.take(pass_.scored, pass_.is_reply)
        if pass_.logits < 0:
            return b""
        stage, first = DRAFT_HEAD if is_chain else HEAD, end - pass_.scored
        return _order(trunk.number, stage, slot, first, pass_.scored, 0, pass_.logits, pass_.urgency)
    tokens = pass_.chat.token_buffer.tokens[pass_.start + 1 : pass_.end - pass_.scored + 1]
    tokens += [pick.token for pick in pass_.picks or ()]  # Rejected drafts are left out.
    trunk.tokens[slot : slot + len(tokens)] = array("i", tokens)
    stage = FOLLOW_ITSELF if is_chain else FOLLOW_MODEL
    return _order(trunk.number, stage, slot, slot, len(tokens), pass_.start, 0, pass_.urgency)


def _read_end(pass_: Pass, trunk: TrunkClient) -> None:
    arena = trunk.arena
    if pass_.logits >= 0:
        logits = arena.logits[pass_.logits : pass_.logits + pass_.scored]
        pass_.picks = [pass_.guess(logits[0])] if isinstance(pass_, Chain) else _sample(pass_, logits)
        pass_.give_back_logits()
    else:
        rows = pass_.rows - pass_.scored + len(pass_.picks or ())
        last = pass_.slot + rows - 1
        pass_.lead = Lead(pass_.start + rows, arena.hidden[last].copy(), arena.routed[last].tobytes())


def _sample(pass_: Pass, logits: Floats) -> list[Pick]:
    """A token from its first scored row, and another from each draft that is kept. None if it fails."""
    sampler, token_buffer = pass_.chat.sampler, pass_.chat.token_buffer
    tokens, digest = token_buffer.tokens, token_buffer.digest
    assert token_buffer.sampled == pass_.end - pass_.scored + 1
    picks: list[Pick] = []
    for row, position in enumerate(range(token_buffer.sampled, pass_.end + 1)):
        try:
            pick = sampler.pick(logits[row], tokens, position, digest)
        except ValueRefused as refusal:
            pass_.refusal = "" if picks else str(refusal)
            break
        except GrammarFailed:
            break
        except Exception:  # These logits may rest on a lie, and one chat's options must not stop the others.
            log.exception("the sampler failed")
            pass_.is_engines_fault = not picks
            break
        picks.append(pick)
        if tokens[position : position + 1] != [pick.token] or sampler.ends(pick.token, position):
            break
        digest = pick.digest
    return picks
