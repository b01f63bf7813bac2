PYTHON ?= python3
PORT ?= 8600
export PATH := $(CURDIR)/.venv/bin:$(PATH):$(CURDIR)/.tools/mongo/bin

UV := .venv/bin/uv
INSTALL := $(UV) pip install --python .venv/bin/python
COMPILE := $(UV) pip compile --quiet --universal --python-version 3.11 --no-header --no-annotate pyproject.toml
KERNELS := $(wildcard src/shoal/*/native/*.[ch])

.PHONY: run test lint tools bytecode lock wheels installer wasm

run: .venv/run
	@scripts/run-demo.sh $(PORT)

test:
	$(MAKE) --no-print-directory --jobs lint tools bytecode
	.venv/bin/python scripts/run_tests.py

lint: .venv/test
	.venv/bin/ruff check .
	.venv/bin/ruff format --check .
	.venv/bin/mypy
	.venv/bin/lint-imports

tools:
	scripts/install-test-tools.sh

# Else every test process would compile the same libraries at once. PyTorch has a file for Python 3.12 alone.
bytecode: .venv/test
	.venv/bin/python -m compileall -q -j 0 -x /py312_ .venv/lib src checks

lock: $(UV)
	$(COMPILE) --extra coordinator -o requirements/run.txt
	$(COMPILE) --extra coordinator --group dev -c requirements/run.txt -o requirements/test.txt

wheels: .venv/test
	.venv/bin/python scripts/build_wheels.py

installer: .venv/test
	.venv/bin/python scripts/build_installer.py

wasm:
	src/shoal/model/native/wasm/build.sh

$(UV):
	@echo "Making a Python environment in .venv"
	@$(PYTHON) -m venv .venv
	@.venv/bin/pip install --quiet uv

.venv/run: requirements/run.txt pyproject.toml $(KERNELS) | $(UV)
	@echo "Installing Shoal's libraries, and compiling its kernels"
	@$(INSTALL) -r requirements/run.txt --reinstall-package shoal-moe -e .
	@touch $@

# PyTorch goes through pip, which honours a site's choice of a build without CUDA.
.venv/test: .venv/run requirements/test.txt
	$(INSTALL) --quiet -r requirements/test.txt
	.venv/bin/pip install --quiet -c requirements/test.txt -r requirements/torch.txt
	touch $@
