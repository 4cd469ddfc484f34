"""Makes ELF files depend on glibc alone, by giving them private copies of their other libraries.

Each copy gets a new name, and so does each of its symbols. A process that also loads another Protobuf, OpenSSL or
libstdc++, in any order and with any flags of dlopen, therefore never binds one to the other.
"""

import argparse
import os
import re
import shutil
import subprocess
import tempfile
from pathlib import Path

# glibc itself loads libgcc_s, and a process must have one unwinder.
HOST_LIBRARY_PATTERN = re.compile(r"lib(c|dl|gcc_s|m|pthread|rt)\.so")
PUBLIC_SYMBOL_PATTERN = re.compile("dcfs_|PyInit_")
SYMBOL_PREFIX = "dcfs.private."


def run_command(*arguments: str | Path) -> str:
    return subprocess.run(arguments, check=True, stdout=subprocess.PIPE, text=True).stdout


def find_libraries(files: list[Path]) -> dict[str, Path]:
    """Returns all libraries that `files` load, by their sonames."""
    return {name: Path(path) for name, path in re.findall(r"(\S+) => (/.+) \(0x", run_command("ldd", *files))}


def list_defined_symbols(files: list[Path]) -> set[str]:
    listing = run_command("nm", "--dynamic", "--defined-only", "--without-symbol-versions", *files)
    return set(re.findall(r"^[0-9a-f]+ [^A] (\S+)$", listing, re.MULTILINE))  # Type A is the name of a version.


def find_copyright_file(library: Path) -> Path:
    package = run_command("dpkg-query", "--search", f"*/{library.parent.name}/{library.name}").partition(":")[0]
    return Path("/usr/share/doc", package, "copyright")


def bundle_libraries(files: list[Path], library_directory: Path, tool_prefix: Path) -> None:
    libraries = find_libraries(files)
    host_libraries = [libraries.pop(name) for name in list(libraries) if HOST_LIBRARY_PATTERN.match(name)]
    for file in files:
        libraries.pop(file.name, None)
    copies = {name: library_directory / name.replace("lib", "libdcfs-", 1) for name in libraries}
    library_directory.mkdir(parents=True)
    for name, library in libraries.items():
        # Debian's libstdc++ needs glibc 2.36.
        shutil.copyfile(tool_prefix / "lib" / name if name == "libstdc++.so.6" else library, copies[name])
        shutil.copyfile(find_copyright_file(library), library_directory / f"{name.partition('.')[0]}.copyright")

    all_files = [*files, *copies.values()]
    run_command("strip", *all_files)
    symbols = list_defined_symbols([file for file in all_files if ".so" in file.suffixes])
    symbols -= list_defined_symbols(host_libraries)  # jemalloc replaces malloc.
    private_symbols = [symbol for symbol in sorted(symbols) if not PUBLIC_SYMBOL_PATTERN.match(symbol)]
    replacements = [word for name, copy in copies.items() for word in ("--replace-needed", name, copy.name)]
    patchelf = tool_prefix / "bin/patchelf"
    with tempfile.NamedTemporaryFile("w") as name_map:
        name_map.writelines(f"{symbol} {SYMBOL_PREFIX}{symbol}\n" for symbol in private_symbols)
        name_map.flush()
        for file in all_files:
            search_path = f"$ORIGIN:$ORIGIN/{os.path.relpath(library_directory, file.parent)}"
            run_command(patchelf, "--rename-dynamic-symbols", name_map.name, file)
            run_command(patchelf, *replacements, file)
            run_command(patchelf, "--set-rpath", search_path, file)
    for copy in copies.values():
        run_command(patchelf, "--set-soname", copy.name, copy)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("library_directory", type=Path, help="The directory to create for the copies")
    parser.add_argument("files", type=Path, nargs="+", help="The programs and libraries to change")
    arguments = parser.parse_args()
    tool_prefix = Path(__file__).resolve().parents[1] / "build/bundle-tools"
    if not (tool_prefix / "bin/patchelf").exists():
        options = ["--yes", "--override-channels", "--channel", "conda-forge"]
        run_command("micromamba", "create", *options, "--prefix", tool_prefix, "patchelf=0.19", "libstdcxx=15")
    bundle_libraries(arguments.files, arguments.library_directory, tool_prefix)


if __name__ == "__main__":
    main()
