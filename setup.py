"""Lets pip install the repository's root, as it does for a git URL."""

import runpy
from pathlib import Path

runpy.run_path(str(Path(__file__).resolve().parent / "python/setup.py"))
