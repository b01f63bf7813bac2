"""What a front knows of the cluster's fleets. Where a stale answer would be wrong, it asks the store."""

from collections.abc import Sequence

from shoal.cluster.fleets import Fleet, does_chores, read_fleets
from shoal.front import errors
from shoal.front.accounts.keys import Account
from shoal.front.fleets import choice
from shoal.front.fleets.choice import Home, Wish
from shoal.front.ids.records import patiently
from shoal.model.format import Model
from shoal.process.role import Role
from shoal.store.base import Store
from shoal.store.turns import Turns
from shoal.text.body import CLOSED


class Fleets:
    def __init__(self, role: Role, store: Store) -> None:
        self.own = role.settings.fleet
        self._role, self._store = role, store
        self._reads: Turns[None, list[Fleet]] = Turns(self._read, slots=1)

    @property
    def all(self) -> Sequence[Fleet]:
        return self._role.fleets

    @property
    def are_several(self) -> bool:
        return len(self.all) > 1

    def name_of(self, model: Model) -> str:
        """Of one of this fleet's versions."""
        return self._role.settings.served_model_name or model.manifest.name

    async def wish(self, given: str | None, account: Account) -> Wish:
        """A name that seems to be no model's may be that of one which has just begun to serve."""
        wish = choice.read_wish(given or "", account.closed_only, self.all)
        if not given or wish.model or wish.version or not self.are_several:
            return wish
        wish = choice.read_wish(given, account.closed_only, latest := await self._latest())
        may_be_mistyped = (":" in given or "closed" in given.casefold()) and not (
            wish.is_closed or wish.model
        )
        if may_be_mistyped and any(each.is_closed for each in latest):
            raise errors.model_not_found(f"No such model is served. Only '{CLOSED}' may follow a name.")
        return wish

    def suits(self, wish: Wish, model: Model) -> bool:
        return wish.model in ("", self.name_of(model)) and model.version.startswith(wish.version)

    def check_closed(self, wish: Wish, is_job: bool) -> None:
        """By this coordinator's own setting: it has no link with one that differs."""
        if wish.is_closed and not self._role.settings.closed:
            if is_job or not choice.for_new(wish, self.all):
                raise errors.model_not_found(
                    "No closed fleet serves that model, and no other may see the request."
                )
            raise errors.unavailable("its fleet is not closed")

    def check_model(self, wish: Wish, model: Model, is_job: bool) -> None:
        """The last word, whatever has led the request here. A job can go nowhere else."""
        if wish.model not in ("", self.name_of(model)):
            if is_job and not any(each.name == self.own and each.model == wish.model for each in self.all):
                raise errors.model_not_found(
                    f"A job runs on one model, and this one's is {self.name_of(model)}."
                )
            if others := [each for each in choice.for_new(wish, self.all) if each.name != self.own]:
                raise errors.Elsewhere(others[0].serving or "", f"This fleet does not serve {wish.model}.")
            raise errors.unavailable(f"its fleet does not serve {wish.model} now")
        if not model.version.startswith(wish.version):
            raise errors.model_not_found(f"That version is not served. Version {model.version} is.")

    async def check_not_elsewhere(self, version: str) -> None:
        """Before a version that this fleet lacks is called gone."""
        if any(each.name != self.own for each in choice.for_retry(Wish(), version, await self._latest())):
            raise errors.Elsewhere(
                version, f"The id's version, {version}, is at another fleet, which can't take it now."
            )

    @property
    def home(self) -> Home:
        """For a job that this front accepts now."""
        model = next((each.model for each in self.all if each.name == self.own), "")
        return Home(self.own, model, self._role.settings.closed)

    def keeps(self, home: Home) -> bool:
        """Whether this fleet runs a job from there."""
        keeper = choice.keeper_of(home, self.all)
        return self.own in (home.fleet, keeper and keeper.name)

    def closes_for(self, home: Home) -> bool:
        """Whether this fleet ends an overdue job from there, which none runs."""
        return bool(self.all) and not choice.keeper_of(home, self.all) and does_chores(self.own, self.all)

    async def _latest(self) -> list[Fleet]:
        return await patiently(lambda: self._reads.ask(None, share=0))

    async def _read(self, askers: list[None]) -> list[list[Fleet]]:
        return [await read_fleets(self._store)] * len(askers)
