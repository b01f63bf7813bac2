"""`shoal up` owns all its coordinators, so it upgrades an earlier release's folder by itself."""

from collections.abc import Callable, Sequence
from pathlib import Path

from shoal.cluster import folders
from shoal.cluster.stores import is_of_earlier_release, lacks_embedded
from shoal.config.settings import Settings
from shoal.errors import BadInput
from shoal.store.base import StoreAway
from shoal.store.formats import FORMAT
from shoal.system.durable import write_private

CONFIG, KEPT_CONFIG = "shoal.toml", f"before-format-{FORMAT}.toml"


def keep_earlier_settings(plan: Sequence[Settings]) -> None:
    """Before they are written anew, perhaps with keys that the earlier release can't read."""
    for settings in filter(is_of_earlier_release, plan):
        config = settings.secret_file.with_name(CONFIG)
        if config.exists() and not (kept := config.with_name(KEPT_CONFIG)).exists():
            write_private(kept, config.read_bytes())


async def start_upgraded(
    folder: Path,
    plan: Sequence[Settings],
    start: Callable[[], None],
    say: Callable[[str], None],
    fails_jobs: bool,
) -> None:
    earlier = [each for each in plan if is_of_earlier_release(each) and not lacks_embedded(each)]
    if has_members := bool(plan[0].store_members):
        start()
    if earlier:
        from shoal.upgrade.procedure import Declined, Upgrade  # Slow to load.

        say("Upgrading the store")
        try:
            await Upgrade(earlier[0], say, fails_jobs=fails_jobs).run()
        except Declined:
            for settings in plan:
                if not folders.format_of(settings.dir):
                    folders.unfence(settings.dir)
                if (kept := settings.secret_file.with_name(KEPT_CONFIG)).exists():
                    kept.replace(kept.with_name(CONFIG))
            raise
        except StoreAway as error:
            raise BadInput(str(error)) from None
    folders.make_current(folder)
    if not has_members:
        start()
