"""The chat page in Chromium, at a phone's size: what it downloads, and its speed in long chats.

    python -m benchmarks.front.chat_page http://127.0.0.1:8600

It needs a keyless cluster: `shoal up --set api_keys=false`.
A relay counts every byte that the coordinator sends, headers too.
journal/chat-page.md has the figures.
"""

import asyncio
import sys
import tempfile
import time
from pathlib import Path
from urllib.parse import urlsplit

from tests.browser.phone import open_phone, shows

IDLE_S, MOST_IDLE_BYTES = 60, 20_000
REPLY = "## Part\n\n" + "Some **bold** words, and `code`. " * 12 + "\n\n- one\n- two\n\n```\nx = 1\n```\n\n"
FILL = """async ([chat, count, text]) => {
  const history = await import("/web/chat/history.js");
  for (let n = 0; n < count; n++) {
    await history.addTurn(chat, `Question ${n}`);
    await history.endTurn((await history.openTurns())[0], { state: "cancelled", text });
  }
}"""
DRAW_TOKENS = """async (chat) => {
  const { showLastTurn } = await import("/web/chat/view.js");
  const turn = (await (await import("/web/chat/history.js")).turnsOf(chat)).at(-1);
  const times = Array.from({ length: 21 }, () => {
    const startedAt = performance.now();
    turn.text += " word";
    showLastTurn(turn, {});
    return performance.now() - startedAt;
  });
  return times.sort((a, b) => a - b)[10];
}"""
PAINTED = "() => new Promise((resolve) => requestAnimationFrame(() => setTimeout(resolve)))"


class Relay:
    def __init__(self, url):
        self.target, self.down_bytes = urlsplit(url), 0

    async def serve(self, reader, writer):
        far_reader, far_writer = await asyncio.open_connection(self.target.hostname, self.target.port)
        await asyncio.gather(self._copy(reader, far_writer, False), self._copy(far_reader, writer, True))

    async def _copy(self, reader, writer, is_down):
        while data := await reader.read(1 << 16):
            if is_down:
                self.down_bytes += len(data)
            writer.write(data)
        writer.close()


async def time_chat(page, url, turns, text):
    chat = f"chat{turns}"
    await page.evaluate(FILL, [chat, turns, text])
    await page.goto("about:blank")
    started_s = time.monotonic()
    await page.goto(f"{url}#{chat}")
    await page.wait_for_function("() => document.querySelector('article')")
    await page.evaluate(PAINTED)
    open_s, token_ms = time.monotonic() - started_s, await page.evaluate(DRAW_TOKENS, chat)
    print(f"{turns} turns of {len(text):,} characters: {open_s:.2f} s to open, {token_ms:.1f} ms a drawing")
    await page.click("#new")


async def main(url):
    relay = Relay(url)
    with tempfile.TemporaryDirectory() as profile:
        server = await asyncio.start_server(relay.serve, "127.0.0.1", 0)
        async with server, open_phone(Path(profile)) as phone:
            page, url = await phone.new_page(), f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}/chat"
            await page.goto(url)
            await page.evaluate("() => navigator.serviceWorker.ready")
            print(f"The first visit: {relay.down_bytes:,} bytes")
            for turns, parts in (10, 4), (100, 4), (1000, 4), (1, 300):
                await time_chat(page, url, turns, REPLY * parts)
            await page.fill("#prompt", "Hello")
            await page.click("#send")
            await shows(page, ".note", "digest")
            relay.down_bytes = 0
            await asyncio.sleep(IDLE_S)
            print(f"The minute after a reply: {relay.down_bytes:,} bytes")
            assert relay.down_bytes <= MOST_IDLE_BYTES


if __name__ == "__main__":
    asyncio.run(main(sys.argv[1]))
