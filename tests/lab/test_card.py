"""The emulated card under a real engine, its charges, and its figures."""

from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from shoal.engine.drafts.lookup import LookupDrafter
from shoal.engine.version import Version
from shoal.errors import BadInput
from shoal.lab.card import figures
from shoal.lab.card.backend import EmulatedCard
from shoal.lab.card.hashed import HashedReference, HashedTrunk, add_experts, embed
from shoal.lab.card.times import Times
from shoal.lab.scenario import Card, load_scenario
from shoal.model.toy import make_toy
from shoal.model.toy_trunk import DEEPSEEK_V3
from shoal.model.trunk.arena import HEAD, ORDER, Arena
from shoal.model.trunk.client import TrunkClient, pages_in
from shoal.model.trunk.kv_cache import PAGE_TOKENS
from tests.engine.fleet import Fleet, Pair
from tests.promises.toys import HIDDEN, Reply

SCENARIOS = Path(__file__).parents[2] / "scenarios"
ASSUMED = Card(batch_us=80, layer_us=65, row_us=2, position_ns=1, bus_gbit=1e9, cache_gb=1)
INSTANT = replace(ASSUMED, slowdown=1e-9, acceptance=0.7)


@pytest.fixture(scope="module")
def model(tmp_path_factory):
    shape = {"layers": 10, "experts": 8, "hidden": HIDDEN, "context": 256}  # It has a dense layer.
    return make_toy(
        tmp_path_factory.mktemp("toy"), **shape, architecture="deepseek_v3_cache", multi_token=True
    )


@pytest.fixture
def fleet_of(model, monkeypatch):
    def fleet_of(card=INSTANT, **options):
        shape, backend = model.manifest.architecture, EmulatedCard(HashedTrunk.of(model, 0.7), card)
        trunk = TrunkClient(shape, Arena(shape, pages_in(shape, 1 << 30)), 3, backend, backend.most_pages)
        monkeypatch.setattr("tests.engine.hosting.Version", lambda *_: Version(model, trunk=trunk))
        fleet = Fleet(models=[model], drafter=LookupDrafter(), **options)
        fleet.trunk = trunk
        return fleet

    monkeypatch.setattr("tests.promises.toys.reference", lambda model: HashedReference(model, 0.7))
    return fleet_of


def test_the_state_depends_on_where_each_of_the_experts_values_lies():
    states, right = embed([5], 0), np.random.default_rng(0).standard_normal(64, np.float32)
    assert add_experts(states, right.tobytes()) != add_experts(states, np.roll(right, 16).tobytes())


def test_replies_are_the_references_through_lies_drafts_and_a_takeover(model, fleet_of):
    pair = Pair(fleet_of(lies=0.05), fleet_of())
    reply = pair.start(Reply(range(100), max_tokens=120, model=model))
    pair.run_to(reply, 20)
    assert pair.take_over(reply) < len(reply.prompt)
    drafts, kept = map(pair.successor.metric, ("drafts_total", "drafts_kept_total"))
    assert drafts > 20 and 0.3 < kept / drafts < 0.9
    assert pair.successor.trunk.backend.totals[figures.UPLOADS] == 4


def test_the_audit_sees_a_damaged_cache(model, fleet_of):
    fleet = fleet_of()
    reply = fleet.start(Reply(range(100), max_tokens=20, model=model))
    fleet.run_until(lambda: reply.tokens)
    fleet.trunk.arena.pages[0] ^= 1
    fleet.run_until(lambda: reply.done)
    with pytest.raises(AssertionError):
        reply.assert_exact()


@pytest.mark.parametrize("seed", range(10))
def test_the_audit_sees_one_flipped_bit_in_a_page_that_is_copied_to_the_card(model, fleet_of, seed):
    fleet, rng = fleet_of(), np.random.default_rng(seed)
    reply = fleet.start(Reply(range(100), max_tokens=20, model=model))
    fleet.run_until(lambda: reply.tokens)
    arena, shape, width = fleet.trunk.arena, model.manifest.architecture, HashedTrunk.of(model, 0).key_width
    depths = arena.pages[0].view(np.uint8).reshape(-1, PAGE_TOKENS * (width + 8))
    keys, scales = np.split(depths[rng.integers(shape.dense_layers + shape.layers)], [PAGE_TOKENS * width])
    damaged = scales if seed % 2 else keys
    damaged[rng.integers(len(damaged))] ^= 1 << int(rng.integers(8))
    arena.stamps[0] += 1000
    fleet.run_until(lambda: reply.done)
    with pytest.raises(AssertionError):
        reply.assert_exact()


def test_whole_pages_that_are_copied_again_at_any_moment_change_no_reply(model, fleet_of):
    fleet = fleet_of(lies=0.05)
    replies = [fleet.start(Reply(range(at, at + 200), max_tokens=20, model=model)) for at in range(3)]

    def has_finished():
        fleet.trunk.arena.stamps[:] += 1000
        return all(reply.done for reply in replies)

    fleet.run_until(has_finished)
    for reply in replies:
        reply.assert_exact()


def test_chats_wait_for_the_cards_memory(model, fleet_of):
    fleet = fleet_of(replace(INSTANT, cache_gb=1e-9))  # It holds one whole context.
    first, second = (fleet.start(Reply(range(at, at + 150), max_tokens=20, model=model)) for at in (0, 1))
    fleet.run_until(lambda: first.done)
    assert not second.tokens
    fleet.finish(first, second)


def test_its_picks_are_skewed_as_the_routers_are(tmp_path):
    toy = make_toy(tmp_path, layers=2, experts=256, top_k=8, architecture="deepseek_v3_cache")
    counts = np.bincount(HashedTrunk.of(toy, 0).picks[1]["expert"].ravel())
    assert np.sort(counts)[-13:].sum() / counts.sum() == pytest.approx(0.4, abs=0.06)


def test_a_batch_is_charged_for_its_layers_rows_positions_and_bytes():
    def charged_us(card, *stages, uploads=0):
        orders = b"".join(ORDER.pack(0, stage, 0, 0, 10, 995, 0, 0) for stage in stages)
        return 1e6 * Times(DEEPSEEK_V3, card).charge(orders, uploads).whole_s

    assert charged_us(ASSUMED, 5, 5) == pytest.approx(80 + 65 + 20 * 3)
    assert charged_us(ASSUMED, 5, 6) == pytest.approx(80 + 2 * 65 + 20 * 3)
    assert charged_us(ASSUMED, HEAD) == pytest.approx(80 + 4 * (65 + 10 * 2), rel=0.01)
    bus = replace(ASSUMED, bus_gbit=8)
    moved_bytes = 10 * (4 * 7168 + 7222 + 584) + 64 * 61 * 584
    assert charged_us(bus, 5, uploads=1) == pytest.approx(80 + 65 + 30 + moved_bytes / 1000)
    doubled = replace(bus, slowdown=2)
    assert charged_us(doubled, 0, HEAD, uploads=1) == pytest.approx(2 * charged_us(bus, 0, HEAD, uploads=1))


def test_a_servers_cost_leaves_out_the_card_and_the_lab_and_shares_the_front():
    scenario = load_scenario(SCENARIOS / "whole-server-slow-card.toml")
    grown = dict.fromkeys(figures.COUNTERS, 30.0)
    roles = {"dispatcher": 300, "trunk": 60, "front": 58, "fleet": 1000}
    fields = figures.card_fields(scenario, grown, roles, 10_000)
    assert fields["server_us_per_row"] == pytest.approx(300 + 10 + 3)
    assert fields["card_times_assumed"].items() >= {"slowdown": 2, "batch_us": 80}.items()


def test_a_card_needs_its_architecture(tmp_path):
    path = tmp_path / "plain.toml"
    path.write_text(f'extends = "{SCENARIOS}/whole-server.toml"\nmodel = {{ architecture = "plain" }}')
    with pytest.raises(BadInput, match="deepseek_v3_cache"):
        load_scenario(path)
