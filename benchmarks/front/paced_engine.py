"""An engine that computes nothing, and gives each stream a token every 1.25 s, by default.

A reply of up to five tokens comes at once.
"""

import asyncio
import itertools
import os
import random

from shoal.process.role import Role, run_role
from shoal.text.tokenizer import Text
from shoal.wire.chat_messages import (
    FindPrefixes,
    FoundPrefixes,
    GossipMessage,
    Load,
    Start,
    Started,
    Stop,
    ToEngine,
    Token,
    Watch,
)
from shoal.wire.peers import Link, serve

GAP_S = float(os.environ.get("FRONT_ENGINE_GAP_S", "1.25"))
ROOM = int(os.environ.get("FRONT_ENGINE_ROOM", "1000000"))  # It is reported once to each front.
RELAYS = "FRONT_ENGINE_RELAYS" in os.environ  # The fronts' gossip.
SHORT_TOKENS = 5
TURNS = round(1000 * GAP_S)  # One a millisecond, so that few tokens share a frame.


async def main(role: Role) -> None:
    turns: list[dict[tuple[Link, int], Token]] = [{} for _ in range(TURNS)]
    turn_of: dict[tuple[Link, int], int] = {}
    words: list[int] = []
    fronts: dict[Link, str] = {}

    async def load(version: str) -> None:
        words[:] = Text(role.library.model(version)).encode(" the")

    def receive(link: Link, message: ToEngine) -> None:
        if isinstance(message, Start) and message.max_tokens <= SHORT_TOKENS:
            link.send(Started(message.stream, 0))
            for _ in range(message.max_tokens):
                link.send(Token(message.stream, words[0], message.digest))
        elif isinstance(message, Start):
            turn = turn_of[link, message.stream] = random.randrange(TURNS)
            turns[turn][link, message.stream] = Token(message.stream, words[0], message.digest)
            link.send(Started(message.stream, 0))
        elif isinstance(message, Stop) and (link, message.stream) in turn_of:
            del turns[turn_of.pop((link, message.stream))][link, message.stream]
        elif isinstance(message, GossipMessage) and RELAYS:
            for front, name in fronts.items():
                if front is not link and message.to in ("", name):
                    front.send(message)
        elif isinstance(message, FindPrefixes):
            link.send(FoundPrefixes(message.number, {}))
        elif isinstance(message, Watch):
            fronts[link] = message.front
            link.send(Load(0, ROOM, []))

    role.load_versions(load)
    await serve(role.settings.listen, role.peer_port, role.security, ToEngine, receive)
    loop = asyncio.get_running_loop()
    began_s = loop.time()
    for step in itertools.count():
        await asyncio.sleep(began_s + step * GAP_S / TURNS - loop.time())
        for (link, _), token in turns[step % TURNS].items():
            link.send(token)


if __name__ == "__main__":
    run_role("engine", main)
