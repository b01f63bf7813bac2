from functools import partial

from shoal.engine.drafter import Drafter
from shoal.engine.drafts.background import ModelDrafter
from shoal.engine.drafts.lookup import LookupDrafter
from shoal.engine.drafts.small_model import SmallModel
from shoal.engine.service import main
from shoal.model.format import Model
from shoal.process.role import Role, run_role


def choose_drafter(role: Role) -> Drafter:
    folder, threads = role.settings.drafter, role.settings.engine_threads
    if folder is None:
        return LookupDrafter()
    return ModelDrafter(lambda: SmallModel(Model.open(folder), threads), role.library.model)


run_role("engine", partial(main, drafter=choose_drafter))
