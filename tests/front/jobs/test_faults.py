"""Jobs on real clusters, while coordinators are killed, paused and restored."""

import asyncio
import contextlib
import itertools
import shutil
import signal
import time

import openai
import pytest

from shoal.wire.tls import client_context
from tests.cluster.sites import HOSTS, Site, shoal
from tests.cluster.test_operations import restore
from tests.clusters import TIMEOUT_S, Reply, chat_body, reference_reply, roles_of, signal_each
from tests.front.jobs.clients import job, jsonl, once, results, sdk, submit, take

pytestmark = pytest.mark.cluster

PROMPT = chat_body(0)["messages"][0]["content"]
TOKENS = 300
LINES = [{"custom_id": str(seed), "body": chat_body(seed, 20)} for seed in range(24)]


def patient(client):
    return client.with_options(max_retries=30, timeout=15)


@contextlib.contextmanager
def paused_workers(cluster):
    for worker in cluster.workers:
        cluster.signal(worker, signal.SIGSTOP)
    try:
        yield
    finally:
        for worker in cluster.workers:
            cluster.signal(worker, signal.SIGCONT)


@contextlib.asynccontextmanager
async def job_held_halfway(cluster, client, seed):
    """Its stream and first ten events. One that ends before its workers are paused is passed over."""
    # The client builds its parsers on first use, which may take as long as a whole job.
    await take(await client.responses.create(**job(PROMPT), stream=True))
    while True:
        stream = await client.responses.create(
            **job(PROMPT, max_output_tokens=TOKENS), stream=True, extra_body={"seed": seed}
        )
        events = await take(stream, 10)
        with paused_workers(cluster):
            if (await client.responses.retrieve(events[0]["response"]["id"])).usage is None:
                yield stream, events
                return
        await stream.close()


async def check_job(client, model_dir, id, seed):
    done = await once(client.responses.retrieve, id, lambda found: found.usage or found.error, TIMEOUT_S)
    assert not done.error
    got = Reply(done.system_fingerprint, done.output_text, done.shoal["logits_digest"])
    assert got == reference_reply(model_dir, chat_body(seed, TOKENS))
    return done


async def check_batch(client, model_dir, id):
    batch = await once(client.batches.retrieve, id, "completed", TIMEOUT_S)
    lines = sorted(await results(client, batch.output_file_id), key=lambda line: int(line["custom_id"]))
    for sent, line in zip(LINES, lines, strict=True):
        body = line["response"]["body"]
        text = body["choices"][0]["message"]["content"]
        got = Reply(body["system_fingerprint"], text, body["shoal"]["logits_digest"])
        assert got == reference_reply(model_dir, sent["body"])


async def follow_to_end(client, id, events):
    while "response" not in events[-1]:
        try:
            async for event in await client.responses.retrieve(
                id, stream=True, starting_after=len(events) - 1
            ):
                events.append(event.to_dict(warnings=False))
        except openai.APIError as error:
            assert error.body["status"] == 503


async def test_jobs_outlive_the_coordinator_that_accepted_them(up):
    cluster = up("--coordinators", 3, "--workers", 3, cores=2, away_s=600)
    for seed, fault in enumerate([signal.SIGSTOP, signal.SIGKILL]):
        async with sdk(cluster.urls[seed]) as victim, sdk(cluster.urls[2]) as other:
            victim, other = patient(victim), patient(other)
            async with job_held_halfway(cluster, victim, seed) as (stream, events):
                id = events[0]["response"]["id"]
                unwatched = await victim.responses.create(
                    **job(PROMPT, max_output_tokens=TOKENS), extra_body={"seed": 9}
                )
                batch = await submit(victim, jsonl(LINES))
                cluster.signal(cluster.coordinators[seed], fault)
                assert (await other.responses.retrieve(id)).status in ("queued", "in_progress")
            await follow_to_end(other, id, events)
            done = await check_job(other, cluster.model_dir, id, seed)
            await check_job(other, cluster.model_dir, unwatched.id, 9)
            await check_batch(other, cluster.model_dir, batch.id)

            await stream.close()
            if fault == signal.SIGSTOP:
                cluster.signal(cluster.coordinators[seed], signal.SIGCONT)
            else:
                cluster.restart(cluster.coordinators[seed])
            assert await take(await victim.responses.retrieve(id, stream=True)) == events
            await check_batch(victim, cluster.model_dir, batch.id)
            assert await victim.responses.retrieve(id) == done


async def test_jobs_outlive_a_fault_amid_flowing_tokens(up):
    """No worker is paused. A round whose job has ended before the fault is checked, and repeated."""
    cluster = up("--coordinators", 3, "--workers", 3, cores=2, away_s=600)
    seeds = itertools.count(100)
    for number, fault in enumerate([signal.SIGSTOP, signal.SIGKILL]):
        coordinator, was_amid = cluster.coordinators[number], False
        async with sdk(cluster.urls[number]) as victim, sdk(cluster.urls[2]) as other:
            victim, other = patient(victim), patient(other)
            await take(await victim.responses.create(**job(PROMPT), stream=True))
            while not was_amid:
                long, (seed, other_seed) = job(PROMPT, max_output_tokens=TOKENS), (next(seeds), next(seeds))
                batch = await submit(victim, jsonl(LINES))
                unwatched = await victim.responses.create(**long, extra_body={"seed": other_seed})
                async with await victim.responses.create(
                    **long, stream=True, extra_body={"seed": seed}
                ) as stream:
                    events = await take(stream, 30)
                    cluster.signal(coordinator, fault)
                id, struck_s = events[0]["response"]["id"], time.time()
                await follow_to_end(other, id, events)
                done = await check_job(other, cluster.model_dir, id, seed)
                await check_job(other, cluster.model_dir, unwatched.id, other_seed)
                await check_batch(other, cluster.model_dir, batch.id)
                assert "".join(event.get("delta", "") for event in events) == done.output_text
                was_amid = done.completed_at > struck_s

                if fault == signal.SIGSTOP:
                    cluster.signal(coordinator, signal.SIGCONT)
                else:
                    cluster.restart(coordinator)
                assert await take(await victim.responses.retrieve(id, stream=True)) == events
                await check_batch(victim, cluster.model_dir, batch.id)
                assert await victim.responses.retrieve(id) == done


@pytest.mark.parametrize("hosts", [1, 3], ids=["SQLite", "MongoDB"])
async def test_open_jobs_survive_a_crash_a_rotation_and_a_restore(tmp_path, hosts):
    with Site(tmp_path) as site:
        site.init(*HOSTS[:hosts])
        await site.start("--bootstrap")
        site.admin("model", "publish", site.root / "toy")
        key, config = site.admin("keys", "create", "ada"), ("--config", site.configs[0])
        http = openai.DefaultAsyncHttpxClient(verify=client_context(site.ca))
        async with patient(sdk(site.url, key)).with_options(http_client=http) as client:
            # There is no device yet, so they wait.
            waiting = await client.responses.create(
                **job(PROMPT, max_output_tokens=TOKENS), extra_body={"seed": 1}
            )
            batch = await submit(client, jsonl(LINES))
            signal_each(roles_of({"pgid": site.coordinators[0].pgid}, "front"), signal.SIGKILL)
            await asyncio.to_thread(shoal, "store", "backup", site.root / "backup", *config)
            await site.stop()
            for folder in site.folder.glob("*/data"):
                shutil.rmtree(folder)
            shoal("rotate", "secret", site.folder)
            await restore(site, site.root / "backup")
            await site.start()
            site.admin("model", "publish", site.root / "toy")
            site.run(
                "worker", "worker", site.url, "--budget", "1GB", "--dir", site.root / "w", "--ca", site.ca
            )
            shoal("store", "reinstate", "ada", *config)
            await check_job(client, site.root / "toy", waiting.id, 1)
            await check_batch(client, site.root / "toy", batch.id)
