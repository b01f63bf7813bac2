"""Whatever befalls any one call to the store, a job and a batch get the calm run's results and charge."""

import itertools
from functools import partial

import pytest

from shoal.front.accounts.keys import Account
from shoal.front.ids import records
from shoal.front.jobs import files, runner
from shoal.store.base import StoreAway
from tests.front.jobs.clients import job, jsonl, line, results, sdk, submit
from tests.front.scripted import until

CALLS = "get", "peek", "put_if_absent", "cas", "scan", "delete"
PREFIXES = "jobs/", "clock/jobs", "request/", "answer/", "progress/", "account/"
NAMED = {"extra_headers": {"Idempotency-Key": "one"}}


class Faults:
    """Counts a run's calls, and strikes the one with a given number."""

    def __init__(self, rig, monkeypatch):
        self.runners = [front._jobs.runner for front in rig.fronts]
        self.count = self.scans = 0
        self.target, self.kind, self.late = None, "", []
        for name in CALLS:
            monkeypatch.setattr(rig.store.real, name, partial(self.call, getattr(rig.store.real, name)))

    async def call(self, real, key, *more, **named):
        call = partial(real, key, *more, **named)
        if key == "jobs/active/":
            self.scans += 1
        elif key.startswith(PREFIXES):
            self.count += 1
            if self.count == self.target:
                return await getattr(self, self.kind)(call)
        return await call()

    async def failure(self, call):
        raise StoreAway

    async def lost_reply(self, call):
        await call()
        raise StoreAway

    async def late_success(self, call):
        self.late.append(call)
        raise StoreAway

    async def pause(self, call):
        await self.let_fronts_look()
        answer = await call()
        await self.let_fronts_look()
        return answer

    async def let_fronts_look(self):
        for each in self.runners * 2:
            scans = self.scans
            each.roster.doubt()
            await until(lambda scans=scans: self.scans > scans)
            each.tick()

    async def until_all_has_ended(self):
        await until(lambda: not any(each.roster.queue_entries for each in self.runners))


async def run_job(here, faults):
    id = (await here.responses.create(**job(), extra_body={"seed": 1}, **NAMED)).id
    await faults.until_all_has_ended()

    async def fetch(client):
        done = await client.responses.retrieve(id)
        return done.status, done.output_text, done.usage

    return fetch


async def run_batch(here, faults):
    id = (await submit(here, jsonl([line("a", seed=1), line("b", seed=2), b"no request"]), **NAMED)).id
    await faults.until_all_has_ended()

    async def fetch(client):
        done = await client.batches.retrieve(id)
        answers, errors = [await results(client, each) for each in (done.output_file_id, done.error_file_id)]
        texts = sorted((each["custom_id"], str(each["response"]["body"]["choices"])) for each in answers)
        return done.status, done.request_counts, texts, [each["error"] for each in errors]

    return fetch


@pytest.mark.parametrize("kind", ["failure", "lost_reply", "late_success", "pause"])
@pytest.mark.parametrize("run", [run_job, run_batch])
async def test_a_fault_at_any_call_changes_no_result_and_no_charge(rig, monkeypatch, run, kind):
    monkeypatch.setattr(records, "STORE_RETRY_S", 0.01)
    monkeypatch.setattr(runner, "TICK_S", 0.01)
    monkeypatch.setattr(files, "USE_KEPT_S", 0.0)  # So every run makes the same calls.
    faults = Faults(rig, monkeypatch)
    await until(lambda: all(any(p.is_fit for p in each.roster._peers.values()) for each in faults.runners))

    async def outcome(target):
        key = await rig.fronts[0]._accounts.create(Account(f"account-{target}"))
        faults.count, faults.target, faults.kind = 0, target, kind
        async with sdk(rig.urls[0], key) as here, sdk(rig.urls[1], key) as there:
            fetch = await run(here, faults)
            first = await fetch(there)
            while faults.late:
                await faults.late.pop()()
            await faults.let_fronts_look()
            await faults.until_all_has_ended()
            last = await fetch(here)
            await rig.fronts[1]._usage.write()
            return first, last, (await rig.fronts[0]._usage.read_all())[f"account-{target}"]

    calm = await outcome(0)
    assert calm[0][0] in ("completed", "incomplete") and calm[2]["tokens"] and faults.count > 10
    for target in itertools.count(1):
        assert await outcome(target) == calm, target
        if faults.count < target:
            break
