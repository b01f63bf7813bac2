"""Open bugs of clusters with several fleets."""

from functools import partial
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from shoal.cli.resuming import OWN_FILE
from shoal.config.settings import load_settings, save_settings
from shoal.deploy.local import plan_cluster
from shoal.model.toy import make_toy
from shoal.steward.leader import Leader
from shoal.steward.planner import FIRST_STATE
from tests.clusters import Cluster

is_open = partial(pytest.mark.xfail, strict=True, raises=AssertionError)


@is_open(reason="journal/bugs/a-stand-in-trusted-a-shrunken-card.md")
def test_a_fleets_card_keeps_its_context_while_its_large_coordinator_is_away(tmp_path):
    """Other fleets' fronts go by it, and so give 400 where the fleet's own would wait."""
    [settings] = plan_cluster(tmp_path, [{}])
    manifest = SimpleNamespace(name="toy", architecture=SimpleNamespace(context=8192))
    role = SimpleNamespace(settings=settings, library=SimpleNamespace(manifest=lambda version: manifest))
    leader, contexts = Leader(role, None, 1, None, None), {"small": 500, "large": 8000}
    roster = SimpleNamespace(
        members={name: SimpleNamespace(context=each, entrance=None) for name, each in contexts.items()}
    )
    state = replace(FIRST_STATE, map=replace(FIRST_STATE.map, serving="v"), members=list(contexts))
    before = leader._card_for(state, roster)
    if before.context != contexts["large"]:
        pytest.fail(str(before))
    assert leader._card_for(replace(state, members=["small"], fleets=(before,)), roster).context == 8000


@pytest.mark.cluster
@is_open(reason="docs/fleets.md#try-two-models")
def test_an_earlier_folder_of_two_models_gets_a_third_member_of_the_store(tmp_path):
    toys = [make_toy(tmp_path / name, seed=seed, layers=2).files.parent for seed, name in enumerate("ab")]
    folder = tmp_path / "up"
    for settings in plan_cluster(folder, [{}, {"fleet": "model-2"}]):  # As 0.4.0 planned it.
        settings.dir.parent.mkdir(parents=True)
        save_settings(settings, settings.dir.parent / "shoal.toml")
    (folder / OWN_FILE).touch()
    cluster = Cluster(folder, "--workers", 0, "--model", toys[0], "--model", toys[1])
    try:
        cluster.start()
    except AssertionError as error:
        pytest.fail(str(error))
    finally:
        cluster.stop()
    assert len(load_settings(folder / "c0" / "shoal.toml").store_members) == 3
