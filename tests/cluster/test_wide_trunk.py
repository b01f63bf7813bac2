"""A machine holds one copy of a wide trunk for all its engines. Losing either costs only time."""

import asyncio
import signal
from pathlib import Path

import psutil
import pytest

from shoal.config.settings import Settings
from shoal.config.trunks import shared_threads
from shoal.model.format import Model
from shoal.model.toy import make_toy, vary_toy
from shoal.system.cores import core_numbers
from tests.cluster.test_damage import check_replies, library_of, spoil
from tests.cluster.test_staging import publish
from tests.clusters import chat, chat_body, eventually, readiness_when, reference_reply, roles_of, signal_each


def test_the_trunk_takes_most_cores_unless_the_operator_says_otherwise(tmp_path):
    values = {"name": "a", "dir": tmp_path, "secret_file": tmp_path, "cores": 32}
    assert shared_threads(Settings(**values)) == 28
    assert shared_threads(Settings(**values, engine_threads=5)) == 5


@pytest.mark.cluster
async def test_all_engines_serve_a_wide_model_and_none_holds_its_weights(up, tmp_path):
    wide, cores = tmp_path / "wide", core_numbers()
    model = make_toy(
        wide, layers=1, experts=4, hidden=3328, intermediate=16, architecture="deepseek_v3_trunk"
    )
    settings = {"cores": 8, "dispatchers": 1, "engine_threads": 1, "pinned_cores": (3 * cores)[:3]}
    cluster = up("--model", wide, "--workers", 2, **settings)
    bodies = [chat_body(seed, max_tokens=2, prompt=f"sea {seed}") for seed in range(4)]
    for body in bodies:
        assert await chat(cluster.url, body) == cluster.expected(body)
    engines, (trunk,) = (roles_of(cluster.coordinators[0], kind) for kind in ("engine", "trunk"))
    most_bytes = trunk.memory_info().rss - 0.8 * model.manifest.layers[0].size_bytes
    assert all(each.memory_info().rss < most_bytes and len(each.cpu_affinity()) == 1 for each in engines)
    assert len(arenas_of(trunk)) == len(engines) == 2 and trunk.cpu_affinity() == cores


@pytest.mark.cluster
async def test_a_narrow_model_starts_no_trunk(up):
    cluster = up("--workers", 2, cores=2)
    assert await chat(cluster.url, chat_body(1)) == cluster.expected(chat_body(1))
    children = psutil.Process(cluster.coordinators[0]["pgid"]).children()
    assert not [child for child in children if "shoal.trunk" in child.cmdline()]


def arenas_of(process):
    maps = Path(f"/proc/{process.pid}/maps").read_text().splitlines()
    return {line.split()[4] for line in maps if "shoal-arena" in line}


def log_of(coordinator):
    return Path(coordinator["dir"]).with_name("log").read_text()


async def chats_through(cluster, fault, first_seed):
    """The fault comes while all of them are amid their replies."""
    bodies = [chat_body(first_seed + at, max_tokens=150, prompt=f"sea {at} " * 30) for at in range(8)]
    chunks = [[] for _ in bodies]
    pairs = zip(bodies, chunks, strict=True)
    replies = asyncio.gather(
        *(chat(cluster.url, body, on_chunk=lambda its=its: its.append(1)) for body, its in pairs)
    )
    await eventually(lambda: min(map(len, chunks)) > 5 or replies.done())
    assert not replies.done(), replies.result()
    fault()
    assert await replies == [cluster.expected(body) for body in bodies]


@pytest.mark.cluster
@pytest.mark.parametrize("kind", ["trunk", "engine"])
async def test_one_that_is_killed_or_frozen_changes_no_reply(up, tmp_path, kind):
    make_toy(model := tmp_path / "model", layers=4, architecture="deepseek_v3", multi_token=True)
    cluster = up("--model", model, "--workers", 2, cores=2, engines=2, shared_trunk=True)
    coordinator = cluster.coordinators[0]
    for number, how in enumerate([signal.SIGKILL, signal.SIGSTOP]):
        (trunk,) = roles_of(coordinator, "trunk")
        victim = roles_of(coordinator, kind)[0]
        await chats_through(cluster, lambda victim=victim, how=how: victim.send_signal(how), 100 * number)
        await eventually(lambda victim=victim: not victim.is_running())
        assert trunk.is_running() == (kind == "engine")
        await eventually(lambda: len(arenas_of(*roles_of(coordinator, "trunk"))) == 2)
    assert "excepthook" not in log_of(coordinator)


@pytest.mark.cluster
async def test_chats_leave_a_frozen_trunk_for_another_coordinator(up):
    """Its supervisor is frozen too, so nothing restarts it. When it wakes, it serves again."""
    cluster = up("--coordinators", 3, "--workers", 3, cores=2, shared_trunk=True)
    frozen = [each for at in cluster.coordinators[:2] for each in roles_of(at, "supervisor", "trunk")]
    try:
        await chats_through(cluster, lambda: signal_each(frozen, signal.SIGSTOP), 0)
    finally:
        signal_each(frozen, signal.SIGCONT)
    await chats_through(cluster, lambda: None, 100)
    assert all(each.is_running() for each in frozen)


@pytest.mark.cluster
async def test_a_batch_that_hangs_or_fails_changes_no_reply(up):
    modules = {"trunk": "tests.cluster.stuck_trunk"}
    cluster = up("--workers", 2, cores=2, engines=2, shared_trunk=True, modules=modules)
    for number, name in enumerate(["stuck", "failing"]):
        engines, file = (
            roles_of(cluster.coordinators[0], "engine"),
            Path(cluster.coordinators[0]["dir"], name),
        )
        await chats_through(cluster, file.touch, 100 * number)
        assert not (file.exists() or any(engine.is_running() for engine in engines))


@pytest.mark.cluster
async def test_each_version_has_its_own_until_it_has_retired(up, tmp_path):
    cluster = up("--workers", 3, cores=2, engines=2, shared_trunk=True)
    (trunk,) = roles_of(cluster.coordinators[0], "trunk")
    old, body = arenas_of(trunk), chat_body(1)
    vary_toy(Model.open(cluster.model_dir), new := tmp_path / "new", seed=1, changed=0.25)
    await publish(new, cluster.url, "--stage")
    coordinator = cluster.coordinators[0]
    await eventually(lambda: [len(arenas_of(each)) for each in roles_of(coordinator, "trunk")] == [2, 2])
    switch = []
    await chats_through(cluster, lambda: switch.append(asyncio.create_task(publish(new, cluster.url))), 0)
    await switch[0]
    assert await chat(cluster.url, body) == reference_reply(new, body)
    engines = roles_of(coordinator, "engine")
    await eventually(lambda: not (trunk.is_running() or any(arenas_of(each) & old for each in engines)))
    assert "starting it again" not in log_of(coordinator)


@pytest.mark.cluster
@pytest.mark.parametrize("has_trunk", [False, True])
async def test_a_version_that_ends_its_trunk_takes_no_engine_from_another(up, tmp_path, has_trunk):
    modules = {"trunk": "tests.cluster.stuck_trunk"}
    cluster = up("--workers", 3, cores=2, engines=2, modules=modules, shared_trunk=has_trunk)
    coordinator, wide = cluster.coordinators[0], tmp_path / "wide"
    make_toy(wide, layers=1, experts=4, hidden=3328, intermediate=16, architecture="deepseek_v3_trunk")
    (tries := Path(coordinator["dir"], "unloadable")).touch()
    engines, switch = roles_of(coordinator, "engine"), asyncio.create_task(publish(wide, cluster.url))
    await eventually(lambda: tries.stat().st_size > 1)
    assert all(engine.is_running() for engine in engines)
    assert await chat(cluster.url, chat_body(1)) == cluster.expected(chat_body(1))
    tries.unlink()
    await switch
    body = chat_body(1, max_tokens=2)
    assert await chat(cluster.url, body) == reference_reply(wide, body)
    assert all(engine.is_running() for engine in engines)


@pytest.mark.cluster
async def test_it_waits_for_the_repair_of_a_damaged_file(up):
    cluster = up("--workers", 2, cores=2, engines=2, shared_trunk=True)
    (coordinator,), manifest = cluster.coordinators, Model.open(cluster.model_dir).manifest
    source, aside = cluster.model_dir / "files" / manifest.layers[1].hash, cluster.folder / "aside"
    source.rename(aside)
    spoil(library_of(coordinator) / "files" / source.name)
    signal_each(roles_of(coordinator, "trunk"), signal.SIGKILL)
    await eventually(lambda: "Cannot repair" in cluster.up.log.read_text())
    await readiness_when(cluster.url, 503)
    aside.rename(source)
    await check_replies(cluster, 1)
