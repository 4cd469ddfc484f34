# `scripts/test` failed on a fresh machine

- **Found by** the installation tester (a model), in a clean clone.
- **Symptom.** mypy failed on `python/setup.py`.
- **Cause.** The stubs for setuptools are in `python3-typeshed`, which the development machine had and nothing installed.
- **Fix.** `scripts/install-dependencies --test` installs it.
- **Test.** `scripts/lint`, in a new Debian 12 root.
