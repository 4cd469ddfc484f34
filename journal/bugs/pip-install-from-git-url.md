# `pip install` of the git URL gave an empty package

**Found by:** an earlier fault tester (a model).

**Symptom:** The installation succeeded, and `import dcfs` failed.

**Cause:** The repository's root had a `pyproject.toml` for the tools, but no `setup.py`.

**Fix:** The root's `setup.py` runs `python/setup.py`.

**Cost:** None.

**Tried:** A symbolic link in its place had become a text file with the link's target, which broke `pip install` and
`scripts/build-wheel`.

**Test:** `tests/cluster/test_python_installation.py`.
