from pathlib import Path

import numpy as np
import pytest

from shoal.lab.fleet.charges import Charges
from shoal.lab.fleet.scale import Scale
from shoal.model.experts.compact import compact
from shoal.model.experts.expert import Slice, compute
from shoal.model.experts.work import BOTH, PROOFS, SUMS, Row, Work, encode_work, read_rows
from shoal.model.toy import make_toy
from shoal.model.trunk.forward import Trunk
from shoal.wire import frames
from tests.lab.fleet.scenarios import MODEL, make_scenario

SHAPE = make_scenario().model
TOP_K = 8
TICKET = bytes(frames.TICKET_BYTES)


class Layer:
    """One layer of a toy model, and rows as its router sends them."""

    def __init__(self, folder: Path, hidden: int, intermediate: int, rows: int) -> None:
        sizes = {"hidden": hidden, "intermediate": intermediate, "experts_per_slice": 1, "context": rows}
        model = make_toy(folder, layers=1, experts=TOP_K, top_k=TOP_K, hot_experts=0, arithmetic=2, **sizes)
        trunk = Trunk(model)
        (routed,) = trunk.advance([(trunk.new_cache(rows), trunk.embed(range(rows)), 0, 0, None)])
        self.rows, self._floor = read_rows(routed, hidden), model.manifest.floors[0]
        self._slices = tuple(Slice.load(model.path(info.hash)) for info in model.manifest.slices[0])

    def claim(self, picks: int, wants: int) -> frames.Claim:
        rows = [row._replace(picks=sorted(row.picks)[:picks]) for row in self.rows]
        work = encode_work(Work(self._floor, wants, rows))
        return frames.Claim(1, TICKET, bytes(frames.HASH_BYTES), work, *compute(self._slices, work))


@pytest.fixture(scope="module")
def toy(tmp_path_factory: pytest.TempPathFactory) -> Layer:
    return Layer(tmp_path_factory.mktemp("toy"), SHAPE.hidden, SHAPE.intermediate, rows=256)


@pytest.fixture(scope="module")
def full(tmp_path_factory: pytest.TempPathFactory) -> Layer:
    return Layer(tmp_path_factory.mktemp("full"), SHAPE.full_hidden, SHAPE.full_intermediate, rows=16)


def test_charges_match_real_frames_at_full_width_and_never_favour_the_product(
    toy: Layer, full: Layer
) -> None:
    charges, toy_rows, full_rows = Charges(SHAPE), len(toy.rows), len(full.rows)
    for picks in (1, 2, TOP_K):
        small, real = toy.claim(picks, BOTH), full.claim(picks, BOTH)
        charged_and_real = [
            (
                charges.result_bytes(
                    toy_rows, toy_rows * picks, wants, small.sums * (wants & SUMS), small.proofs
                ),
                frames.pack_result(1, real.sums * (wants & SUMS), real.proofs if wants & PROOFS else b""),
            )
            for wants in (SUMS, PROOFS, BOTH)
        ]
        charged_and_real.append(
            (charges.claim_bytes(len(frames.pack_claim(small)), small), frames.pack_claim(real))
        )
        for charged_bytes, frame in charged_and_real:
            assert 1 <= (charged_bytes / toy_rows) / (len(frame) / full_rows) <= 1.03


@pytest.mark.parametrize("picks", [1, 3, TOP_K])
def test_a_compact_result_is_charged_likewise(toy: Layer, full: Layer, picks: int, monkeypatch) -> None:
    real = full.claim(picks, PROOFS)
    frame = frames.pack_result(1, b"", compact(full._slices, real.work, real.proofs, bytes(32) + TICKET))
    rows, size, charged = toy.rows, len(full.rows), []
    for start in range(0, len(rows), size):
        monkeypatch.setattr(toy, "rows", rows[start : start + size])
        small = toy.claim(picks, PROOFS)
        charged.append(Charges(SHAPE).compact_bytes(small.work, small.proofs))
    assert 0.99 <= np.mean(charged) / len(frame) <= 1.05  # One call's gates move its size by a percent.


def work_for(hidden: int, *experts_by_row: list[int]) -> bytes:
    values = np.zeros(hidden, np.int8)
    rows = [Row(1.0, values, [(expert, 0.5) for expert in experts]) for experts in experts_by_row]
    return encode_work(Work(0, BOTH, rows))


def test_a_call_is_charged_exactly_its_full_size() -> None:
    small, real = (
        frames.pack_call(1, 0, TICKET, frames.pack_lease_ids([1]), work_for(hidden, [1, 2], [3]))
        for hidden in (SHAPE.hidden, SHAPE.full_hidden)
    )
    assert Charges(SHAPE).call_bytes(len(small), rows=2) == len(real)
    small, real = (work_for(hidden, *[[1]] * 300) for hidden in (SHAPE.hidden, SHAPE.full_hidden))
    assert Charges(SHAPE).work_bytes(small) == len(real)


@pytest.mark.parametrize(
    ("experts_by_row", "times"),
    [([[1, 2, 3]], 3), ([[1], [1], [1]], 1.2), ([[1], [257], [1]], 2.1), ([[1, 2], [2, 3], [257]], 4.1)],
)
def test_further_rows_of_an_expert_cost_a_tenth(experts_by_row: list[list[int]], times: float) -> None:
    work, pieces = work_for(SHAPE.hidden, *experts_by_row), sum(map(len, experts_by_row))
    assert Charges(SHAPE).expert_times(work, len(experts_by_row), pieces) == pytest.approx(times)


@pytest.mark.parametrize(("budget_gb", "slices"), [(0.7, 0), (0.704643072, 1), (1, 1), (3, 4), (12, 17)])
def test_a_budget_fits_as_many_toy_slices_as_full_ones(budget_gb: float, slices: int) -> None:
    scale = Scale(make_scenario(model=MODEL | {"experts": 16, "experts_per_slice": 16}), 135_641)
    assert scale.budget_bytes(budget_gb) // 135_641 == slices


def test_the_origin_sends_as_many_toy_slices_a_second_as_full_ones() -> None:
    scale = Scale(make_scenario(origin_gbit=8, download_speedup=5), toy_slice_bytes=1000)
    assert scale.origin_gbit / 1000 == pytest.approx(8 * 5 / (4 * 3 * 7168 * 2048))
