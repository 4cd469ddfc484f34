"""Installation of the Python package with pip."""

import os
import shutil
import sys

import pytest
from harness import LIBRARY, REPOSITORY, run_command

# Takes libdcfs from the build directory, because compiling it again would take minutes.
CMAKE_LISTS = f"""
cmake_minimum_required(VERSION 3.25)
project(dcfs NONE)
add_custom_target(libdcfs COMMAND mkdir -p lib COMMAND cp {LIBRARY}.1 lib)
"""


@pytest.mark.slow
def test_pip_installs_a_working_package_from_the_git_url(cluster, tmp_path):
    repository, target = tmp_path / "repository", tmp_path / "target"
    for name in "python", "include", "src/library":
        shutil.copytree(
            REPOSITORY / name, repository / name, ignore=shutil.ignore_patterns("__pycache__", "*.egg-info")
        )
    for name in "setup.py", "pyproject.toml", "CMakePresets.json":
        shutil.copy(REPOSITORY / name, repository)
    (repository / "CMakeLists.txt").write_text(CMAKE_LISTS)
    git = ["git", "-C", repository, "-c", "user.name=test", "-c", "user.email=test@localhost"]
    for arguments in ["init"], ["add", "."], ["commit", "--message", "Add the sources"]:
        run_command(*git, *arguments)

    options = ["--no-build-isolation", "--no-index", "--no-cache-dir", "--target", target]
    run_command(sys.executable, "-m", "pip", "install", *options, f"git+file://{repository}")
    source = "import fsspec; fs = fsspec.filesystem('dcfs'); fs.pipe('/file', b'contents'); print(fs.cat('/file'))"
    environment = os.environ | {"PYTHONPATH": str(target), "DCFS_CONFIG": str(cluster.config)}
    assert run_command(sys.executable, "-c", source, env=environment, cwd=tmp_path).stdout == "b'contents'\n"
