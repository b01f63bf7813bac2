import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).parents[1]
# The tests' environment has neither of these libraries.
IMPORT_EACH = """
import importlib, sys
from unittest.mock import MagicMock

hivemind = "", ".compression", ".moe", ".moe.client.expert", ".moe.client.remote_expert_worker"
sys.modules.update({name: MagicMock() for name in ["cupy", *(f"hivemind{part}" for part in hivemind)]})
for name in sys.argv[1:]:
    importlib.import_module(name)
"""


def test_every_benchmark_imports():
    paths = sorted((ROOT / "benchmarks").rglob("*.py"))
    names = [".".join(path.relative_to(ROOT).with_suffix("").parts) for path in paths]
    assert "benchmarks.dispatch.one_layer" in names
    subprocess.run([sys.executable, "-c", IMPORT_EACH, *names], cwd=ROOT, check=True)
