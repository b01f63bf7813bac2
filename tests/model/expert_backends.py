"""Fixtures that run a test on every implementation that this processor has."""

import pytest

from shoal.model.experts import expert_native, proof, proof_numpy
from shoal.model.experts.expert_native import kernels
from shoal.model.experts.known_calls import known_calls


@pytest.fixture(params=kernels.paths())
def path(request):
    kernels.use_path(request.param)
    yield request.param
    kernels.use_path(kernels.paths()[-1])


@pytest.fixture(params=["numpy", *kernels.paths()])
def backend(request, monkeypatch):
    """As `path`, and also as an install without a compiler."""
    if request.param == "numpy":
        known_calls()  # They are cached, and later tests need the kernels' view of their slices.
        monkeypatch.setattr(expert_native, "BUILT", False)
        monkeypatch.setattr(proof, "_backend", proof_numpy)
    else:
        kernels.use_path(request.param)
    yield request.param
    kernels.use_path(kernels.paths()[-1])
