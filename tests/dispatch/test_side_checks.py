"""Proofs that another thread checks, on real sockets."""

import asyncio
import contextlib
import itertools
import random
from concurrent.futures import Future
from math import inf
from types import SimpleNamespace

import pytest

from shoal.dispatch import _kernels
from shoal.dispatch.side_checks import SideChecks
from shoal.model.experts.expert import compute
from shoal.model.experts.proof import terms_of
from shoal.model.experts.work import HEADER, PROOFS
from shoal.wire import frames
from shoal.wire.row_messages import Priority, Rows
from tests.clusters import eventually
from tests.dispatch.asking import random_row
from tests.dispatch.test_ticker import Served, count_calls
from tests.promises.toys import toy


@pytest.fixture
async def served(monkeypatch):
    """Its devices count as far, so that their proofs come apart from their sums."""
    with contextlib.ExitStack() as exits:
        served = Served()
        await served.open(exits)
        monkeypatch.setitem(vars(served.dispatcher._rules), "next_door_s", 0.0)
        served.checks = served.ticker.side_checks = SideChecks(inf)
        served.taken = count_calls(served.dispatcher._results, "take")
        yield served
    await asyncio.sleep(0.05)


def hang_thread(checks):
    checks._thread = SimpleNamespace(submit=lambda *_: Future())


def checked_aside(served):
    return [result for _, _, result, _ in served.taken if not isinstance(result, bytes)]


async def ask_until_proofs_wait(served, engine):
    """A pong may take them at any time."""
    for bundle in itertools.count():
        if served.checks.by_session:
            break
        engine[0].send(Rows(bundle, toy().version, 0, Priority.REPLY, False, random_row(random.Random(0))))
        await asyncio.sleep(0.05)
    [(session, its)] = served.checks.by_session.items()
    return session, next(iter(its.values()))


async def test_right_proofs_pass_and_a_wrong_one_bars_its_device(served):
    line = await served.holder()
    engine = await served.engine()
    while not checked_aside(served):
        await served.ask(*engine)
    assert all(each.terms for each in checked_aside(served))

    def lie(slices, work, done):
        sums, proofs = compute(slices, work)
        done(sums, proofs[:-1] if HEADER.unpack_from(work)[3] == PROOFS else proofs)

    line.host.compute = lie
    engine[0].send(Rows(-1, toy().version, 0, Priority.REPLY, False, random_row(random.Random(0))))
    await eventually(lambda: served.dispatcher.metrics()["pieces_wrong_total"])


async def test_a_thread_that_never_runs_holds_up_no_row(served):
    served.checks = served.ticker.side_checks = SideChecks(0.001)
    hang_thread(served.checks)
    await served.holder()
    engine, given_up = await served.engine(), count_calls(served.checks, "_result")
    while not given_up:
        await served.ask(*engine)
    while _kernels.add_errand(served.checks._errands, given_up[0][0].check) is not None:
        pass
    await served.ask(*engine)  # With its queue full.
    assert not checked_aside(served)


async def test_proofs_that_wait_are_paid_though_their_device_hangs_up(served):
    hang_thread(served.checks)
    line = await served.holder()
    _, waiting = await ask_until_proofs_wait(served, await served.engine())
    line.close()
    await eventually(lambda: not served.dispatcher.connections)
    assert any(call == waiting.call for _, call, _, _ in served.taken) and not served.checks.by_session
    with pytest.raises(ValueError, match="has not run"):
        terms_of(waiting.check)


async def test_a_stranger_cannot_pile_up_results(served):
    hang_thread(served.checks)
    await served.holder()
    session, waiting = await ask_until_proofs_wait(served, await served.engine())
    assert not served.checks.add(session, waiting.frame, 0.0)
    assert not served.checks.may_overtake(session, waiting.frame)
    assert not served.checks.add(session, frames.pack_result(waiting.call ^ 1 << 31, b"", b"proofs"), 0.0)
