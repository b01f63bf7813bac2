"""`released/` is a tiny Qwen3-MoE as Shoal 0.1 imported it. Its version and its replies may never change."""

import json
from pathlib import Path

import pytest

from shoal.api.request import parse_request
from shoal.model.format import Model
from shoal.model.trunk.forward import fastest_kernels
from shoal.model.trunk.spec import NumpyTrunk
from shoal.reference import Reference
from shoal.text.request import resolve

BODY = {"messages": [{"role": "user", "content": "the deep blue sea " * 12}], "seed": 5, "max_tokens": 40}


@pytest.mark.parametrize("kernels", [NumpyTrunk, fastest_kernels])
def test_an_earlier_import_keeps_its_version_and_its_reply(kernels):
    """Its template asks whether `tools` is not none, which is true for it and false for a new import."""
    model = Model.open(Path(__file__).with_name("released"))
    reference = Reference(model, kernels)
    asked = resolve(parse_request(json.dumps(BODY).encode(), "chat"), reference.text, model)
    assert model.version == "049cf65eb5bc047a5b46f2862c905ccb3fc9af3024de95b0c86716b892918f91"
    assert len(asked.prompt) == 102
    digest = reference.generate(asked).digest
    assert digest.hex() == "9dc30b7703ec42b02d066f2184f3d6df2962a3db15734b3b24e25b3c7ae84508"
