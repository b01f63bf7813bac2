from types import SimpleNamespace

from msgspec.structs import replace

from shoal.engine.drafts.background import Answers
from tests.promises.toys import toy


def test_a_template_that_the_drafters_does_not_match_costs_only_that_versions_drafts():
    model = toy()
    chat = replace(model.manifest.chat, template="{{ messages[-1].content }}")
    served = SimpleNamespace(read=model.read, manifest=replace(model.manifest, chat=chat))
    answers = Answers(SimpleNamespace(model=model), lambda version: served)
    assert answers._open(SimpleNamespace(version="v", prompt=[1])) is None
