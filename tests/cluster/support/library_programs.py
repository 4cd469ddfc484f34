"""Runs Python and C++ programs that use the library in processes of their own."""

import os
import sys

from harness import LIBRARY, PACKAGE_PATH, REPOSITORY, run_command


def run_python(cluster, source, *arguments, **options):
    """Runs `source` as a script, which the workers of multiprocessing can import."""
    path = cluster.directory / "program.py"
    path.write_text(source)
    environment = os.environ | {"PYTHONPATH": str(PACKAGE_PATH), "DCFS_CONFIG": str(cluster.config)}
    return run_command(sys.executable, path, *arguments, env=environment, timeout=120, **options)


def compile_program(source, directory, *extra_flags):
    program = directory / "program"
    flags = [f"-I{REPOSITORY}/include", f"-L{LIBRARY.parent}", "-ldcfs", f"-Wl,-rpath,{LIBRARY.parent}"]
    run_command("clang++-19", "-std=c++20", "-xc++", "-", "-o", program, *flags, *extra_flags, input=source)
    return program


def write_file(client, path, data):
    with client.open(path, "wb") as file:
        file.write(data)


def read_file(client, path):
    with client.open(path) as file:
        return file.read()
