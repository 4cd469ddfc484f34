"""Builds the extension module against the libdcfs in $DCFS_BUILD_DIRECTORY, and puts a copy of it in the wheel."""

import os
import shutil
from pathlib import Path

import pybind11
from setuptools import Extension, setup
from setuptools.command.build_ext import build_ext

REPOSITORY = Path(os.environ.get("DCFS_SOURCE_DIRECTORY", Path(__file__).resolve().parents[1]))
LIBRARY = Path(os.environ.get("DCFS_BUILD_DIRECTORY", REPOSITORY / "build/release")) / "lib/libdcfs.so.1"


class BuildExtensionWithLibrary(build_ext):
    def run(self) -> None:
        super().run()
        shutil.copy(LIBRARY, Path(self.build_lib) / "dcfs")


setup(
    cmdclass={"build_ext": BuildExtensionWithLibrary},
    ext_modules=[
        Extension(
            "dcfs._native",
            ["native.cpp"],
            include_dirs=[str(REPOSITORY / "include"), pybind11.get_include()],
            extra_compile_args=["-std=c++20", "-fvisibility=hidden", "-g0"],
            extra_link_args=[str(LIBRARY), "-Wl,-rpath,$ORIGIN"],
        )
    ],
)
