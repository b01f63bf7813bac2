"""What a front knows of the cluster's fleets. Where a stale answer would be wrong, it asks the store."""

from collections.abc import Iterable, Sequence

from shoal.cluster.fleets import Fleet, does_chores, read_fleets
from shoal.front import errors
from shoal.front.accounts.keys import Account
from shoal.front.fleets import choice
from shoal.front.fleets.choice import Home, Listing, Wish
from shoal.front.ids.records import IdempotencyRecord, patiently
from shoal.front.ids.signed import SignedId, tag_of
from shoal.model.format import Model
from shoal.process.role import Role
from shoal.store.base import Store
from shoal.store.turns import Turns
from shoal.text.fields import RequestError, TooLong


def _another_model(served: str, wish: Wish) -> errors.ApiError:
    return errors.model_not_found(
        f"A job runs in one fleet, and this one's serves {served}, not {wish.model}."
    )


def _no_closed_fleet() -> errors.ApiError:
    return errors.model_not_found("No closed fleet serves that model, and no other may see the request.")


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
        listing = choice.listing_of(self.all)
        wish = choice.read_wish(given or "", account.closed_only, listing)
        if not given or wish.model or wish.version or not (self.are_several or listing.has_closed):
            return wish
        return choice.read_wish(given, account.closed_only, choice.listing_of(await self._latest()))

    def wish_of_job(self, given: str | None, account: Account, home: Home) -> Wish:
        """A name means what it did when the job was accepted.

        A job without a listing was accepted by a cluster's only fleet, or by an earlier release.
        """
        listing = home.listing
        if not listing.models and self.are_several:
            listing = Listing(tuple(filter(None, (home.model, *choice.listing_of(self.all).models))))
        return choice.read_wish(given or "", account.closed_only, listing)

    def suits(self, wish: Wish, model: Model) -> bool:
        return wish.model in ("", self.name_of(model)) and model.version.startswith(wish.version)

    def check_closed(self, wish: Wish, is_job: bool) -> None:
        """By this coordinator's own setting: it has no link with one that differs."""
        if wish.is_closed and not self._role.settings.closed:
            if is_job or not choice.for_new(wish, self.all):
                raise _no_closed_fleet()
            raise errors.unavailable("its fleet is not closed")

    def check_model(self, wish: Wish, model: Model, home: Home | None) -> None:
        """The last word, whatever has led the request here. A job, which has a `home`, is not forwarded."""
        if wish.is_unlisted:
            raise errors.model_not_found("No such model is served: see /v1/models.")
        accepted_as = self._accepted_as(model, home) if home else ""
        if home and accepted_as and any(each.model == wish.model for each in home.strangers):
            raise _another_model(accepted_as, wish)
        if wish.model not in ("", self.name_of(model), accepted_as):
            if home and self._card.model != wish.model:
                if wish.model == home.model:
                    self._wait_for(self._alike(home))
                raise _another_model(self.name_of(model), wish)
            able = choice.for_new(wish, self.all)
            if wish.is_closed and not able:
                raise _no_closed_fleet()
            if others := [each for each in able if each.name != self.own]:
                raise errors.Elsewhere(others[0].serving or "", f"This fleet does not serve {wish.model}.")
            raise errors.unavailable(f"its fleet does not serve {wish.model} now")
        if not model.version.startswith(wish.version):
            raise errors.model_not_found(f"That version is not served. Version {model.version} is.")

    async def check_retry(
        self, wish: Wish, id_record: IdempotencyRecord, taken_as: str, model: Model, home: Home | None
    ) -> None:
        """Two models may have one version. `home` is the closed one where the id must stay, if any."""
        name, is_closed = self.name_of(model), self._role.settings.closed
        if home:
            if is_closed and choice.is_trusted_by(home, self._card, self.all):
                return
            able = choice.to_finish(home, model.version, await self._latest())
        elif wish.is_unlisted:  # It may have been a closed model's name.
            is_own = choice.read_wish(taken_as, False, Listing((name,))).model
            if is_closed or is_own or not taken_as or id_record.was_open:
                return
            able = choice.for_retry(Wish(is_closed=True), model.version, await self._latest())
        elif wish.model in ("", name):
            return
        else:
            fleets = choice.for_retry(wish, model.version, await self._latest())
            able = [each for each in fleets if each.model == wish.model]
        if others := [each.name for each in able if each.name != self.own]:
            raise errors.Elsewhere(model.version, f"The id's model is at the fleet {others[0]}.")
        if home or not (id_record.was_open or wish.model in self._card.former_names):
            raise errors.version_gone(model.version)

    def closed_home(self, request_id: str, id_record: IdempotencyRecord) -> Home | None:
        """Where an id must stay, unless an open fleet began it. One of 0.4.0 does not say which did.

        Its name may tell. If not, a closed fleet with its version gives the same answer as an open one.
        """
        name, version = id_record.model_name, id_record.version
        if id_record.closed_fleet:
            return Home(id_record.closed_fleet, name, is_closed=True, version=version)
        if id_record.was_open or not version:
            return None
        suspects = [each for each in self.all if name in each.names]
        if not (suspects and all(each.is_closed for each in suspects)):
            if suspects and not SignedId.read(request_id):  # A signed one has only its retry's name.
                return None
            suspects = choice.for_retry(Wish(is_closed=True), version, self.all)
        first = min(suspects, key=lambda each: (not each.has(version), name not in each.names), default=None)
        return Home(first.name, first.model, is_closed=True, version=version) if first else None

    def origin_of(self, signed: SignedId, asked: str, model: Model) -> tuple[str, str]:
        """The name that took a signed id, and its fleet if that was closed. Its retry has `asked` for one."""
        name = self.name_of(model)
        if not signed.name_tag:  # It is from 0.4.0, and may have had any name of its version.
            has_had = any(asked in each.names and each.has(model.version) for each in self.all)
            return asked if has_had else name, ""
        if asked and signed.name_tag != tag_of(asked):
            raise errors.id_reused()
        fleets = {tag_of(each): each for each in (self.own, *(each.name for each in self.all))}
        fleet = fleets.get(signed.fleet_tag, signed.fleet_tag)
        known = filter(None, [asked, name, *(each for card in self.all for each in card.names)])
        unknown = name if fleet in ("", self.own) else signed.name_tag  # It must not pass for this fleet's.
        return next((each for each in known if tag_of(each) == signed.name_tag), unknown), fleet

    async def check_not_elsewhere(self, version: str) -> None:
        """Before a version that this fleet lacks is called gone."""
        if any(each.name != self.own for each in choice.for_retry(Wish(), version, await self._latest())):
            raise errors.Elsewhere(
                version, f"The id's version, {version}, is at another fleet, which can't take it now."
            )

    def check_keeper(self, home: Home, version: str) -> None:
        """For a job that is bound to that version."""
        if (keeper := self.keeper(home, version)) != self.own:
            raise errors.Elsewhere(version, f"The job waits for the fleet {keeper}.")

    def check_stand_in(self, home: Home, wish: Wish, may_outgrow: bool) -> None:
        """A job waits for its own fleet, and does not fail, where this one can't begin it in its place.

        A response that `may_outgrow` this context could go on only where its version is.
        """
        if home.fleet == self.own:
            return
        if not choice.is_like(home, self._card, self.all):
            raise errors.fleets_away([home.fleet])
        if wish.version and not (self._card.serving or "").startswith(wish.version):
            self._wait_for(each for each in self.all if (each.serving or "").startswith(wish.version))
        own = self._card
        if may_outgrow:
            self._wait_for(
                each
                for each in self._alike(home)
                if each.name == home.fleet and each.context > own.context and each.serving != own.serving
            )

    def check_final(self, refusal: RequestError, home: Home, version: str) -> None:
        """A job from there, which may be bound to a `version`, waits for a fleet that might not refuse it.

        That is always its own: a card's context is only that of the coordinators which were there last.
        """
        if home.fleet == self.own:
            return
        alike = [each for each in self._alike(home) if each.has(version)]
        if isinstance(refusal, TooLong):
            self._wait_for(
                each for each in alike if each.name == home.fleet or each.context > self._card.context
            )
        if not version:
            self._wait_for(
                each for each in alike if each.name == home.fleet and each.serving != self._card.serving
            )

    def home_for(self, wish: Wish, caller: str) -> Home:
        """For a job that this front accepts now. The front that decided the `wish` may have known more."""
        listing = choice.listing_of(self.all)
        if wish.model and wish.model not in listing.models:
            listing = listing._replace(models=(wish.model, *listing.models))
        own = self._card
        home = Home(self.own, own.model, self._role.settings.closed, listing, caller, own.serving or "")
        return home._replace(strangers=choice.strangers_to(own.model, self.all))

    def longest_like(self, home: Home, wish: Wish) -> Home:
        """For a batch, whose lines are yet to be read. Another stands in while that fleet can't run it."""
        alike = [each for each in choice.for_new(wish, self.all) if choice.is_like(home, each, self.all)]
        longest = choice.longest(alike)
        if not (longest and home.model) or any(each.name == home.fleet for each in longest):
            return home
        return home._replace(fleet=longest[0].name, version=longest[0].serving or "")

    def has_twin_without(self, home: Home, version: str) -> bool:
        """Another fleet could run a job from there, but not with that version."""
        return any(each.name != self.own and not each.has(version) for each in self._alike(home))

    def former_version(self, home: Home) -> str:
        """That this fleet keeps for a job from there, since it no longer serves under that job's name."""
        return choice.former_version(home, self.all) if home.fleet == self.own else ""

    def keeper(self, home: Home, version: str) -> str:
        """The fleet that runs a job from there, or that it waits for."""
        keeper = choice.keeper_of(home, version, self.all)
        return keeper.name if keeper else home.fleet

    def closes_for(self, home: Home, version: str) -> bool:
        """Whether this fleet ends an overdue job from there, which none runs."""
        is_unkept = not choice.keeper_of(home, version, self.all)
        return bool(self.all) and is_unkept and does_chores(self.own, self.all)

    @property
    def _card(self) -> Fleet:
        return next((each for each in self.all if each.name == self.own), Fleet(self.own))

    def _accepted_as(self, model: Model, home: Home) -> str:
        """A job's name for its model, if this very version accepted it or was the last with that name."""
        is_its_fleet = home.fleet == self.own or choice.is_like(home, self._card, self.all)
        version = choice.former_version(home, self.all) or home.version
        is_unchanged = (model.version, self._role.settings.closed) == (version, home.is_closed)
        return home.model if is_its_fleet and is_unchanged else ""

    def _alike(self, home: Home) -> list[Fleet]:
        return [each for each in self.all if choice.is_like(home, each, self.all)]

    def _wait_for(self, fleets: Iterable[Fleet]) -> None:
        awaited = list(fleets)
        if stalled := [each.name for each in awaited if each.is_stalled and not each.is_away]:
            raise errors.unavailable(f"the fleet {' or '.join(stalled)} lacks devices or coordinators")
        if awaited:
            raise errors.fleets_away(each.name for each in awaited)

    async def _latest(self) -> list[Fleet]:
        return await patiently(lambda: self._reads.ask(None, share=0))

    async def _read(self, askers: list[None]) -> list[list[Fleet]]:
        return [await read_fleets(self._store)] * len(askers)
