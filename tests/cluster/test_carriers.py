"""Carriers and their dispatcher are killed and frozen on a real cluster, while chats run."""

import asyncio
import itertools
import signal
import sys

import psutil
import pytest

from shoal.dispatch.carriers.child import MODULE
from shoal.dispatch.porters import staff
from tests.cluster.test_cells import chat_forever
from tests.clusters import eventually, members_of, roles_of

pytestmark = pytest.mark.cluster


def carriers_of(coordinator):
    return [each for each in members_of(coordinator["pgid"]) if MODULE in command_of(each)]


def command_of(process):
    try:
        return process.cmdline()
    except psutil.NoSuchProcess:
        return []


def with_devices(coordinator):
    return [each for each in carriers_of(coordinator) if each.net_connections("tcp")]


async def test_a_killed_or_frozen_carrier_or_dispatcher_costs_only_time(up):
    cluster = up("--workers", 3, carriers=2, dispatchers=1)
    [coordinator], answered, seeds = cluster.coordinators, [], itertools.count()

    async def go_on():
        before = len(answered)
        await eventually(lambda: len(answered) >= before + 4 and with_devices(coordinator))

    async with asyncio.TaskGroup() as group:
        load = [group.create_task(chat_forever(cluster, seeds, answered)) for _ in range(3)]
        for number in signal.SIGKILL, signal.SIGSTOP:
            await go_on()
            for each in (struck := with_devices(coordinator)):
                each.send_signal(number)
            await eventually(lambda: not set(struck) & set(carriers_of(coordinator)))
        await go_on()
        [dispatcher] = roles_of(coordinator, "dispatcher")
        for each in (dispatcher, with_devices(coordinator)[0]):
            each.suspend()
            await asyncio.sleep(1)
            each.resume()
            await go_on()
        orphans = carriers_of(coordinator)
        if sys.platform == "linux":
            with_devices(coordinator)[0].suspend()
        dispatcher.kill()
        await eventually(lambda: not set(orphans) & set(carriers_of(coordinator)))
        await go_on()
        for task in load:
            task.cancel()


async def test_a_killed_or_frozen_porter_costs_only_time(up):
    cluster = up("--workers", 3, porters=1, dispatchers=1)
    [coordinator], answered, seeds = cluster.coordinators, [], itertools.count()

    def with_links():
        found = [each for each in members_of(coordinator["pgid"]) if staff.MODULE in command_of(each)]
        return [each for each in found if each.net_connections("tcp")]

    async def go_on():
        await eventually(with_links)
        before = len(answered)
        await eventually(lambda: len(answered) >= before + 4)

    async with asyncio.TaskGroup() as group:
        load = [group.create_task(chat_forever(cluster, seeds, answered)) for _ in range(3)]
        for number in signal.SIGKILL, signal.SIGSTOP:
            await go_on()
            [struck] = with_links()
            struck.send_signal(number)
            await eventually(lambda struck=struck: not struck.is_running())
        await go_on()
        for task in load:
            task.cancel()
