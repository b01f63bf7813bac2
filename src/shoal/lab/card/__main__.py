"""The trunk's process, with the card that the environment describes."""

import os

import msgspec

from shoal.config.settings import Settings
from shoal.lab.card.backend import EmulatedCard
from shoal.lab.card.figures import COUNTERS, VARIABLE
from shoal.lab.card.hashed import HashedTrunk
from shoal.lab.scenario import Card
from shoal.model.format import Model
from shoal.process.role import Role, run_role
from shoal.trunk import service


async def main(role: Role) -> None:
    card, cards = msgspec.json.decode(os.environ[VARIABLE], type=Card), list[EmulatedCard]()

    def open_backend(model: Model, settings: Settings) -> EmulatedCard:
        cards.append(EmulatedCard(HashedTrunk.of(model, card.acceptance), card))
        return cards[-1]

    role.report_metrics(lambda: {name: sum(each.totals[name] for each in cards) for name in COUNTERS})
    await service.main(role, open_backend)


run_role("trunk", main)
