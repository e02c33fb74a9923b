"""Runs pydantic-core's own tests, which are unpacked beside this file from its source distribution.

All of them are run but those below. The suite itself skips 123 more: 108 that do not apply to JSON, 4 that need
NumPy or pandas, which it installs only before Python 3.13, and 11 for other versions, systems or settings.
"""

import sys

import dirty_equals  # noqa: F401. These are for the build to load.
import hypothesis  # noqa: F401
import pydantic_core  # noqa: F401
import pytest

# The suite skips each of these under Pyodide too.
LEFT_OUT = [
    # It runs a formatter and a linter over the documentation's examples, in subprocesses.
    "--ignore=tests/test_docstrings.py",
    # 7 and 6 tests that start another Python.
    "--deselect=tests/test_errors.py::test_errors_include_url_envvar",
    "--deselect=tests/validators/test_decimal.py::test_validate_max_digits_and_decimal_places_pydecimal_huge_exponent",
]

OPTIONS = ["--quiet", "--capture=sys", "--benchmark-disable", "-pno:cacheprovider", "-pno:faulthandler"]

sys.exit(pytest.main([*OPTIONS, *LEFT_OUT, "tests"]))
