"""Builds libdcfs and the extension module, and puts both in the package. Runs in the repository's root or python/."""

import os
import shutil
import subprocess
from pathlib import Path

import pybind11
from setuptools import Extension, setup
from setuptools.command.build_ext import build_ext

REPOSITORY = Path(__file__).resolve().parents[1]
SOURCE_DIRECTORY = Path(os.path.relpath(REPOSITORY / "python"))
LIBRARY = REPOSITORY / "build/release/lib/libdcfs.so.1"


class BuildExtensionWithLibrary(build_ext):  # type: ignore[misc]
    def run(self) -> None:
        command = "cmake --preset release && cmake --build build/release --target libdcfs"
        if subprocess.run(command, shell=True, cwd=REPOSITORY).returncode != 0:
            raise SystemExit("cannot build libdcfs; `scripts/install-dependencies --python` installs what it needs")
        os.environ.update(CC="clang-19", CXX="clang++-19")
        super().run()
        shutil.copy(LIBRARY, Path(self.build_lib) / "dcfs")


setup(
    name="dcfs",
    version="0.6.0",
    description="Client of the dcfs distributed file system",
    python_requires=">=3.10",
    extras_require={"fsspec": ["fsspec>=2022.11"]},
    entry_points={"fsspec.specs": ["dcfs = dcfs.fsspec:DcfsFileSystem"]},
    packages=["dcfs"],
    package_dir={"dcfs": str(SOURCE_DIRECTORY / "dcfs")},
    package_data={"dcfs": ["py.typed", "*.pyi"]},
    cmdclass={"build_ext": BuildExtensionWithLibrary},
    ext_modules=[
        Extension(
            "dcfs._native",
            [str(SOURCE_DIRECTORY / name) for name in ("native.cpp", "native_file.cpp", "termination_handler.cpp")],
            include_dirs=[str(REPOSITORY / "include"), str(REPOSITORY / "src"), pybind11.get_include()],
            extra_compile_args=["-std=c++20", "-fvisibility=hidden", "-g0"],
            extra_link_args=[str(LIBRARY), "-Wl,-rpath,$ORIGIN"],
            depends=[str(LIBRARY), *map(str, SOURCE_DIRECTORY.glob("*.h"))],
        )
    ],
)
