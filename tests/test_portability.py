import re
from pathlib import Path

import qpunet


def test_no_pattern_has_a_possessive_group():
    """They match wrongly before Python 3.11.5, and Debian 12 has 3.11.2. Atomic groups work."""
    paths = Path(qpunet.__file__).parent.rglob("*.py")
    sources = {path.name: path.read_text(encoding="utf-8") for path in paths}
    assert "scanner.py" in sources
    assert [name for name in sources if re.search(r"(?<!\\)\)[*+?]\+", sources[name])] == []


def test_no_module_calls_a_function_that_conda_lacks():
    paths = Path(qpunet.__file__).parent.rglob("*.py")
    assert [path.name for path in paths if b"os.memfd_create(" in path.read_bytes()] == []
