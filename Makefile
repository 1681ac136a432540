# Needs Python 3.11 to 3.14. Installs uv into .tools/ and the locked dependencies into .venv/.
IS_SUPPORTED := import sys, sysconfig; sys.exit(not (3, 11) <= sys.version_info < (3, 15) \
    or bool(sysconfig.get_config_var("Py_GIL_DISABLED")))
PYTHON ?= $(shell for name in python3 python3.14 python3.13 python3.12 python3.11 python3; do \
    $$name -c '$(IS_SUPPORTED)' 2>/dev/null && break; done; echo $$name)
SWEEP ?= examples/compare_cuts.toml
OUTPUT ?= output
REFERENCE ?= docs/python-reference.md
FAST_TESTS := $(addprefix tests/,circuit engine error_model forecasts kernels ledger network nodes \
    pipeline processes scheduler spec physics/test_closed_forms.py physics/test_timeline.py)
# A cluster test starts many processes, so there is about one test worker for every two cores.
TEST_WORKERS ?= $(shell cores=$$(nproc); echo $$(( cores > 22 ? 12 : cores / 2 + 1 )))
UV_VERSION := 0.14.1

UV_DIRECTORY := .tools/uv-$(UV_VERSION)
UV := $(UV_DIRECTORY)/bin/uv
BIN := .venv/bin
# uv trusts only its own certificate bundle by default, which fails behind a TLS proxy.
export UV_SYSTEM_CERTS := 1
export PIP_DISABLE_PIP_VERSION_CHECK := 1

.PHONY: run test test-fast check format reference install clean check-python

run: install
	$(BIN)/qpunet run $(SWEEP) --output $(OUTPUT)

test: .venv/.all-extras install
	$(BIN)/pytest --numprocesses $(TEST_WORKERS) --dist loadgroup $(PYTEST_ARGUMENTS)

test-fast: .venv/.all-extras install
	$(BIN)/pytest --numprocesses $$(nproc) --dist loadgroup $(FAST_TESTS) --ignore tests/scheduler/test_cluster.py

check: .venv/.all-extras
	$(BIN)/ruff check
	$(BIN)/ruff format --check
	$(BIN)/mypy
	$(BIN)/lint-imports

format: .venv/.all-extras
	$(BIN)/ruff check --fix
	$(BIN)/ruff format

# griffe2md links every type to a heading, but only the package's own classes have one.
reference: .venv/.all-extras
	PATH=$(BIN):$$PATH griffe2md qpunet | sed -E 's/\[([^][]+)\]\(#[^)]+\)/\1/g' > $(REFERENCE)

install: .venv/.installed
	$(BIN)/python -m compileall -q src
	$(BIN)/qpunet setup

clean:
	rm -rf .venv .tools

.venv/.installed: pyproject.toml uv.lock | check-python $(UV)
	$(UV) sync --locked --inexact --compile-bytecode --python $(PYTHON) --no-dev
	touch $@

.venv/.all-extras: .venv/.installed
	$(UV) sync --locked --inexact --compile-bytecode --python $(PYTHON) --all-extras
	touch $@

check-python:
	@$(PYTHON) -c '$(IS_SUPPORTED)' || { \
	    echo "PYTHON = $(PYTHON) is not supported. qpunet needs Python 3.11 to 3.14 with the GIL," \
	        "for which Stim has wheels. Install one, then: make run PYTHON=python3.14" >&2; exit 1; }

# Debian packages pip and venv apart from Python, and either one is enough.
$(UV): | check-python
	if $(PYTHON) -c 'import ensurepip' 2>/dev/null; then \
	    $(PYTHON) -m venv $(UV_DIRECTORY) && $(UV_DIRECTORY)/bin/pip install --quiet uv==$(UV_VERSION); \
	else \
	    $(PYTHON) -m pip install --quiet --target $(UV_DIRECTORY) uv==$(UV_VERSION); \
	fi
