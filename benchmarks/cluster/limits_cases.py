"""The cases of `limits.py`. Each returns its figures, and whether they meet its target."""

import asyncio
import random
import re
import signal
import subprocess
from functools import partial
from statistics import fmean, median

import psutil

from benchmarks.cluster.limits_trial import CALM_LOAD, now
from shoal.deploy.local import wait_for_status
from shoal.lab.load.batches import Api, draw_lines, submit
from shoal.lab.scenario import Batch, LogNormal, Outage, Slow
from shoal.model.trunk.shares import BATCH, LONG, SHARES

FULL_LOAD, QUICK_S, TEMPLATE_TOKENS = 0.9, 1.0, 2
EVENTS = [Slow(at_s=65, for_s=10, factor=8), Outage(at_s=105, for_s=10, share=0.5)]


def has_recovered(found):
    return found["then_fail"] <= 0.01 and found["then_time"] <= 1.25


async def overload(trial, load):
    """The rate counts from one deadline on. Failures and gaps count from the start."""
    trial.load = load
    began, _ = await trial.span(trial.deadline_s)
    span = await trial.span(20)
    after, came = await trial.recovery(), trial.came((began, span[1]))
    gaps_s = [gap for each in came for gap in each.gaps_s]
    failed = [each for each in came if not each.is_done]
    found = {
        "rate": len(trial.done(span)) / (span[1] - span[0]) / trial.best_per_s,
        "quick": fmean([e.status == 429 and e.ended_at < e.came_at + QUICK_S for e in failed] or [1]),
        "stall": max(gaps_s) / max(median(gaps_s), trial.gap_s),
        "late": sum(each.status == 504 for each in came) / sum(each.status != 429 for each in came),
    } | after
    is_met = found["rate"] >= 0.8 and found["quick"] >= 0.9 and found["stall"] < 10 and has_recovered(found)
    return found | trial.accounts(span), is_met


async def spell(trial, event):
    assert trial.clock.now_s() < event.at_s + event.for_s, "it was over before the cases ahead of it"
    await trial.clock.sleep_until(event.at_s + event.for_s)
    found = await trial.recovery()
    return found, has_recovered(found)


async def under_full_load(trial):
    """Returns the coordinator whose dispatcher is the first layer's primary, and that process."""
    trial.load, trial.insists = FULL_LOAD, True
    await asyncio.sleep(trial.calm_s + 3)
    name = (await wait_for_status(trial.ready.run.urls))["cells"][0]["dispatchers"][0]
    home = next(e for e in trial.ready.stage.coordinators.values() if name.startswith(f"{e.settings.name}/"))
    wanted = re.compile(rf"dispatch {re.escape(str(home.config))} {name.rpartition('-')[2]}$")
    return home, next(e for e in psutil.Process(home.pgid).children() if wanted.search(" ".join(e.cmdline())))


async def death(trial, is_whole):
    """The longest gap of each reply that had begun, and the wait of those that had not."""
    home, dispatcher = await under_full_load(trial)
    running = [each for each in trial.requests if each.ended_at > now()]
    begun, waiting = [e for e in running if e.heard_at], [e for e in running if not e.heard_at]
    home.kill() if is_whole else dispatcher.kill()
    span = await trial.span(15)
    pauses_s = [max(each.gaps_s) for each in begun]
    found = {
        "pause": median(pauses_s),
        "worst": max(pauses_s),
        "first": median([*each.heard_at, now()][0] - span[0] for each in waiting),
        "work": len(trial.done(span)) / len(trial.came(span)),
    }
    trial.load = CALM_LOAD
    if is_whole:
        home.start()
    await asyncio.sleep(12)
    return found, found["pause"] < 3


async def work_goes_on(trial):
    await asyncio.sleep(10)
    span = await trial.span(15)
    work = len(trial.done(span)) / len(trial.came(span))
    return {"work": work} | trial.accounts(span), work >= 0.8


def tc(line):
    return subprocess.check_output(["tc", *line.split()], text=True)


async def thin_link(trial):
    """Each way, it carries a quarter of what the dispatcher and the engines had been sending."""
    home, dispatcher = await under_full_load(trial)
    port, sides = home.settings.peer_port("dispatcher", int(dispatcher.cmdline()[-1])), ("dport", "sport")
    tc("qdisc add dev lo root handle 1: htb")
    for number, side in enumerate(sides, 1):
        tc(f"class add dev lo parent 1: classid 1:{number} htb rate 20gbit quantum 9000")
        tc(f"filter add dev lo parent 1: protocol ip u32 match ip {side} {port} 0xffff flowid 1:{number}")
    await asyncio.sleep(2)
    for number in 1, 2:
        bytes_per_s = int(re.search(r"Sent (\d+)", tc(f"-s class show dev lo classid 1:{number}"))[1]) / 2
        tc(f"class change dev lo classid 1:{number} htb rate {max(2 * bytes_per_s, 1e4):.0f}bit quantum 9000")
    result = await work_goes_on(trial)
    tc("qdisc del dev lo root")
    return result


async def starved_core(trial):
    """It runs for a quarter of the time, in spells of about 10 ms."""
    _, dispatcher = await under_full_load(trial)
    watching = asyncio.create_task(work_goes_on(trial))
    while not watching.done():
        for number, mean_s in (signal.SIGSTOP, 0.03), (signal.SIGCONT, 0.01):
            dispatcher.send_signal(number)
            await asyncio.sleep(random.expovariate(1 / mean_s))
    return watching.result()


async def probation(trial):
    """The most at any dispatcher, in all the cases so far."""
    share = max(value for _, value in trial.readings["on_probation"]) / trial.ready.run.scenario.device_count
    return {"percent": 100 * share}, share < 0.01


async def shares(trial):
    """Replies ask for half of the fleet, and each other kind for more than all of it."""
    trial.load, run, tokens_per_s = 0, trial.ready.run, trial.best_per_s * sum(trial.lengths)
    short, long, line = 100, 600, LogNormal(8, 8)
    batch = Batch(at_s=0, lines=2000, prompt_tokens=line, reply_tokens=line, temperature=1)

    api = Api(trial.http, run.urls)
    path = f"batches/{(await submit(api, draw_lines(run.scenario, batch)))['id']}"

    async def lines_done():
        return (await api.json("GET", path))["request_counts"]["completed"]

    async with (
        trial.clients(tokens_per_s / 2 * trial.gap_s, 8, 300, ramp_s=5),
        trial.clients(8 * tokens_per_s / short, short, 1, ramp_s=5),
        trial.clients(8 * tokens_per_s / long, long, 1, ramp_s=5),
    ):
        await asyncio.sleep(18)
        before, span = await lines_done(), await trial.span(35)
        lines = await lines_done() - before
    await api.call("POST", f"{path}/cancel")
    read = [len(each.conversation.turns[0].prompt.split()) for each in trial.done(span)]
    replied = trial.heard_per_s(span) * 35 - len(read)
    found = {
        "replies": replied / 35 / tokens_per_s,
        "short": short * read.count(short) / 35 / tokens_per_s,
        "long:short": long * read.count(long) / (short * read.count(short) or 1),
        "batch%": 100 * lines * (2 * line.median + TEMPLATE_TOKENS) / replied,
    }
    is_met = found["long:short"] >= SHARES[LONG] and found["batch%"] >= 100 * SHARES[BATCH]
    return found | trial.accounts(span), is_met and found["short"] > 0


CASES = {
    "slow": partial(spell, event=EVENTS[0]),
    "outage": partial(spell, event=EVENTS[1]),
    **{f"x{load}": partial(overload, load=load) for load in (2, 4, 10)},
    "thin": thin_link,
    "starved": starved_core,
    "dispatcher": partial(death, is_whole=False),
    "coordinator": partial(death, is_whole=True),
    "shares": shares,
    "probation": probation,
}
