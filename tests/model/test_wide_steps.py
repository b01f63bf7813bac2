"""The rows of one step may be more than one call of their experts can have."""

from shoal.model.experts import expert_numpy
from shoal.reference import Reference
from shoal.text.request import Resolved
from tests.promises.toys import toy


def test_a_step_is_cut_into_calls_and_its_logits_stay_the_same(monkeypatch):
    model, resolved = toy(), Resolved(list(range(5, 25)), 0.0, 1.0, 2, [], 1)
    whole = Reference(model).generate(resolved).answer.digest
    shape, fresh = model.manifest.architecture, Reference(model)
    three_rows = 3 * (shape.hidden + 2 * shape.top_k * shape.intermediate)
    monkeypatch.setattr(expert_numpy, "MAX_CALL_VALUES", three_rows)
    assert fresh.generate(resolved).answer.digest == whole
