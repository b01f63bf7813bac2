"""A backup reads heads before parts, so a delete in between would leave it a head without its content."""

import msgspec

from shoal.front.jobs.records import Envelope
from shoal.front.jobs.storage import HEADS, PARTS
from shoal.store.backup import Copied
from shoal.store.base import Store, scan_large


async def reconcile(store: Store, copied: Copied) -> None:
    """Drops what was deleted during the backup, and only then copies anew what has changed.

    A head goes before its parts, so those of one that is still there were copied whole. And a batch whose
    input is dropped is read after that delete, by when it has ended. A response stays as it was read,
    since its id's record was read after that, and may be older than its end.
    """
    parts: dict[str, dict[str, str]] = {}  # The prefix of each head's parts, by its nonce.
    for part in copied.editions(PARTS):
        expires_s, nonce, _, name = part.removeprefix(PARTS).split("/", 3)
        parts.setdefault(HEADS + name, {})[nonce] = f"{PARTS}{expires_s}/{nonce}/"
    present = {key async for key, _ in scan_large(store, HEADS)}
    for key in copied.editions(HEADS).keys() - present:
        copied.drop(key)
        for prefix in parts.get(key, {}).values():
            for part in copied.editions(prefix):
                copied.drop(part)
    editions = copied.editions(HEADS)
    async for key, head in scan_large(store, HEADS):
        if editions.pop(key, head.edition) != head.edition and not key.startswith(HEADS + "response/"):
            nonce = msgspec.msgpack.decode(head.value, type=Envelope).nonce
            if own := parts.get(key, {}).get(nonce):
                copied.write(key, head)
                async for part, record in scan_large(store, own):
                    copied.write(part, record)
