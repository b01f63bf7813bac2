"""A real dispatcher with `SHOAL_CROWD` devices inside its own process, so that they need no sockets.

Every dispatcher gets the same devices. They sign in, answer pings and probes, and hold a few slices.
"""

import asyncio
import os
from functools import partial
from ipaddress import IPv4Address

from shoal.dispatch import service
from shoal.model.experts.expert import Slice, compute
from shoal.process.role import Role, run_role
from shoal.version import __version__
from shoal.wire import frames, messages
from shoal.wire.credentials import Credentials

SLICES_EACH = 4


class Device:
    """It is its own connection."""

    def __init__(self, number: int, url: str, weights: dict[str, Slice]) -> None:
        self.credentials, self._url, self._weights = Credentials(f"{number:064x}"), url, weights
        self.send = partial(asyncio.get_running_loop().call_soon, self._hear)

    def say(self, message: messages.Control) -> None:
        self.listener.on_frame(messages.encode(message))

    def close(self) -> None:
        self.listener.on_close()

    def _hear(self, frame: bytes) -> None:
        if frame[0] == frames.CALL:
            call, _, _, lease_ids, work = frames.unpack_call(frame)
            slices = tuple(self._leased[lease] for lease in frames.unpack_lease_ids(lease_ids))
            self.listener.on_frame(frames.pack_result(call, *compute(slices, work)))
            return
        match message := messages.decode_to_device(frame):
            case messages.Challenge():
                self.say(self.credentials.sign(self._url, message))
            case messages.Ping(nonce):
                self.say(messages.Pong(nonce))
            case messages.Leases(leases):
                self._leased = {lease: self._weights[slice_hash] for lease, slice_hash in leases}


class Crowded(service.DispatcherService):
    def __init__(self, role: Role, *rest) -> None:
        super().__init__(role, *rest)
        self._max_connections = 1 << 20  # These take no descriptors.
        self._filling = asyncio.create_task(self._fill(role))

    async def _fill(self, role: Role) -> None:
        while not (role.map and role.map.serving):
            await asyncio.sleep(0.1)
        model, url = role.library.model(role.map.serving), role.settings.public_url("ws", role.public_port)
        layers = model.manifest.slices
        weights = {info.hash: Slice.load(model.path(info.hash)) for layer in layers for info in layer}
        for number in range(int(os.environ["SHOAL_CROWD"])):
            turn, layer = number // len(layers), layers[number % len(layers)]
            held = {layer[(turn + step) % len(layer)] for step in range(SLICES_EACH)}
            device = Device(number, url, weights)
            device.listener = self.on_device(device, str(IPv4Address("10.0.0.1") + 397 * number), "")
            holdings = messages.Holdings([info.hash for info in held])
            hello = device.credentials.hello(sum(info.size_bytes for info in held), holdings)
            hello.name, hello.owner, hello.release = f"Device {number}", f"Owner {number // 2}", __version__
            device.say(hello)
            if number % 20 == 0:
                await asyncio.sleep(0.01)


if __name__ == "__main__":
    service.DispatcherService = Crowded
    run_role("dispatcher", service.main)
