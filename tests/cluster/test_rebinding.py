"""After `shoal store rebind`, an attestation that its old holder saved opens nothing."""

import asyncio

import aiohttp
import msgspec
import pytest

from shoal.wire import messages
from shoal.wire.credentials import Credentials, id_of_secret
from tests.cluster.sites import shoal
from tests.clusters import TIMEOUT_S, working_dispatcher

SECRET = b"5" * 64
DEVICE = id_of_secret(SECRET)


@pytest.mark.cluster
async def test_the_old_key_is_cut_off_and_stays_out_until_the_id_is_its_again(up):
    cluster, thief, owner = up("--workers", 0), Credentials("1" * 64), Credentials("2" * 64)
    async with asyncio.timeout(TIMEOUT_S), aiohttp.ClientSession() as session:
        dispatcher = await working_dispatcher(cluster.url)

        async def enrol(device):
            async with session.post(
                f"{cluster.url}/v1/deeds/{DEVICE}/{device.public_key}", data=SECRET
            ) as got:
                device.attestation = msgspec.json.decode(await got.read(), type=messages.Attestation)

        async def rebind(device):
            config = cluster.folder / "c0" / "shoal.toml"
            await asyncio.to_thread(shoal, "store", "rebind", DEVICE, device.public_key, "--config", config)
            await enrol(device)

        async def hear(socket):
            return messages.decode_to_device(await socket.receive_bytes())

        async def join(device):
            socket = await session.ws_connect(dispatcher)
            await socket.send_bytes(messages.encode(device.hello(1, messages.Holdings([]))))
            await socket.send_bytes(messages.encode(device.sign(dispatcher, await hear(socket))))
            return socket, await hear(socket)

        async def stay(socket):
            while not isinstance(message := await hear(socket), messages.Refusal):
                if isinstance(message, messages.Ping):
                    await socket.send_bytes(messages.encode(messages.Pong(message.nonce)))
            return message.reason

        await enrol(thief)
        socket, answer = await join(thief)
        assert isinstance(answer, messages.Welcome)
        reason, _ = await asyncio.gather(stay(socket), rebind(owner))
        assert "to another key" in reason
        assert "to another key" in (await join(thief))[1].reason
        assert isinstance((await join(owner))[1], messages.Welcome)

        await rebind(thief)
        while not isinstance((await join(thief))[1], messages.Welcome):
            await asyncio.sleep(0.2)
        assert "to another key" in (await join(owner))[1].reason
