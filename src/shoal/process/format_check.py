"""No role runs in an earlier release's folder until the store has this release's format."""

import asyncio
import logging
import time

from shoal.cluster import folders
from shoal.cluster.stores import format_of_store, has_embedded, is_of_earlier_release
from shoal.config.settings import Settings
from shoal.errors import BadInput
from shoal.store.base import StoreAway
from shoal.store.formats import FORMAT, refusal

log = logging.getLogger(__name__)

LOOK_S, REPEAT_S = 0.25, 10.0


def refuse_other_format(settings: Settings) -> None:
    """Before a start changes anything. Members can't tell yet, since their store runs only once they do."""
    is_earlier = is_of_earlier_release(settings)
    if has_embedded(settings) or (settings.store_uri and is_earlier):
        try:
            if (found := asyncio.run(format_of_store(settings))) != FORMAT:
                raise BadInput(refusal(found))
        except StoreAway as error:
            if is_earlier:
                raise BadInput(f"cannot tell whether the store has been upgraded: {error}") from None


async def until_upgraded(settings: Settings) -> None:
    noted, noted_s = "", 0.0
    while settings.store_members and is_of_earlier_release(settings):
        try:
            if (found := await format_of_store(settings)) != FORMAT:
                level, cause = logging.ERROR, refusal(found)
            elif folders.has_upgrade_at_work(settings.dir):  # It may yet take the folder's fence down.
                level, cause = logging.INFO, f"waiting for `shoal store upgrade` to end in {settings.dir}"
            else:
                break
        except StoreAway as error:
            level, cause = logging.INFO, f"cannot tell yet whether the store has been upgraded: {error}"
        if cause != noted or time.monotonic() - noted_s > REPEAT_S:
            log.log(level, "%s", cause)
            noted, noted_s = cause, time.monotonic()
        await asyncio.sleep(LOOK_S)
    folders.make_current(settings.dir)
