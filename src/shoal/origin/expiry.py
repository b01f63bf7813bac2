"""Tells of certificates that are near their end. The origin does, since it has all of them in use."""

import asyncio
import logging

from shoal.config.settings import Settings
from shoal.config.tls import first_expiry

log = logging.getLogger(__name__)

EXPIRY_LOOK_S, EXPIRY_WARNING_S, WARN_EVERY_S = 1.0, 14 * 86_400, 3600


def metrics(settings: Settings) -> dict[str, float]:
    expiry = first_expiry(settings)
    return {"certificate_seconds_left": expiry[0]} if expiry else {}


async def warn_forever(settings: Settings) -> None:
    warned = None
    while True:
        if expiry := first_expiry(settings):
            left_s, path = expiry
            news = path, left_s // WARN_EVERY_S
            if left_s < EXPIRY_WARNING_S and news != warned:
                warned = news
                fate = "has expired" if left_s < 0 else f"expires in {left_s / 86_400:.1f} days"
                log.error("the certificate %s %s: see `shoal rotate certificates`", path.name, fate)
        await asyncio.sleep(EXPIRY_LOOK_S)
