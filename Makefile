PYTHON ?= python3
PORT ?= 8600
# Many tests start whole clusters, so each test process gets a few cores.
JOBS ?= $(shell $(PYTHON) -c "import os; print(max(2, os.cpu_count() // 4))")
export PATH := $(CURDIR)/.venv/bin:$(PATH):$(CURDIR)/.tools/mongo/bin

UV := .venv/bin/uv
INSTALL := $(UV) pip install --quiet --python .venv/bin/python
COMPILE := $(UV) pip compile --quiet --universal --python-version 3.11 --no-header --no-annotate pyproject.toml
KERNELS := $(wildcard src/shoal/*/native/*.[ch])

.PHONY: run test lint tools lock wasm

run: .venv/run
	@scripts/run-demo.sh $(PORT)

test: lint tools
	.venv/bin/pytest -n $(JOBS) --dist loadgroup --durations 10 -m "not alone"
	.venv/bin/pytest -m alone

lint: .venv/test
	.venv/bin/ruff check .
	.venv/bin/ruff format --check .
	.venv/bin/mypy
	.venv/bin/lint-imports

tools:
	scripts/install-test-tools.sh

lock: $(UV)
	$(COMPILE) --extra coordinator -o requirements/run.txt
	$(COMPILE) --extra coordinator --group dev -c requirements/run.txt -o requirements/test.txt

wasm:
	src/shoal/model/native/wasm/build.sh

$(UV):
	$(PYTHON) -m venv .venv
	.venv/bin/pip install --quiet uv

.venv/run: requirements/run.txt pyproject.toml $(KERNELS) | $(UV)
	$(INSTALL) -r requirements/run.txt --reinstall-package shoal-moe -e .
	touch $@

# PyTorch goes through pip, which honours a site's choice of a build without CUDA.
.venv/test: .venv/run requirements/test.txt
	$(INSTALL) -r requirements/test.txt
	.venv/bin/pip install --quiet -c requirements/test.txt -r requirements/torch.txt
	touch $@
