#!/usr/bin/python3
"""usage: run_clang_tidy.py FILE...

Runs clang-tidy on the translation units of build/release that are in the directories of the given files.
"""

import bisect
import json
import os
import re
import shlex
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from itertools import accumulate
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[1]
BUILD_DIRECTORY = REPOSITORY / "build/release"
MERGED_DIRECTORY = BUILD_DIRECTORY / "merged"


@dataclass
class TranslationUnit:
    sources: list[Path]
    flags: list[str]


def list_translation_units() -> list[TranslationUnit]:
    units = {}
    for entry in json.loads((BUILD_DIRECTORY / "compile_commands.json").read_text()):
        path, arguments = Path(entry["file"]), shlex.split(entry["command"])
        if path.is_relative_to(MERGED_DIRECTORY):
            sources = [REPOSITORY / name for name in re.findall(r'#include "(.+)"', path.read_text())]
        elif path.suffix == ".cpp":
            sources = [path]
        else:
            continue
        flags = [*arguments[1 : arguments.index("-o")], f"-iquote{sources[0].parent}"]
        units[sources[0]] = TranslationUnit(sources, flags)
    return list(units.values())


def find_unused_declarations(source: Path) -> str:
    """misc-unused-using-decls accepts a use in any source of the unit. This requires one in `source` itself."""
    text = source.read_text()
    return "".join(
        f"{source}: error: using declaration '{name}' is unused\n"
        for name in re.findall(r"^using [\w:]*::(\w+);", text, re.MULTILINE)
        if len(re.findall(rf"\b{name}\b", text)) == 1
    )


def check_translation_unit(unit: TranslationUnit) -> bool:
    """Concatenates the sources, because some checks and compiler warnings ignore included files."""
    texts = [source.read_text() for source in unit.sources]
    first_lines = list(accumulate((text.count("\n") for text in texts), initial=1))
    main_file = BUILD_DIRECTORY / "lint" / unit.sources[0].relative_to(REPOSITORY)
    main_file.parent.mkdir(parents=True, exist_ok=True)
    main_file.write_text("".join(texts))

    def translate_location(match: re.Match[str]) -> str:
        index = bisect.bisect(first_lines, int(match[1]), hi=len(texts)) - 1
        return f"{unit.sources[index]}:{int(match[1]) - first_lines[index] + 1}"

    command = ["clang-tidy-22", "--quiet", f"--config-file={REPOSITORY}/.clang-tidy", str(main_file), "--", *unit.flags]
    result = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    errors = "".join(map(find_unused_declarations, unit.sources))
    if result.returncode != 0:
        errors += re.sub(rf"{re.escape(str(main_file))}:(\d+)", translate_location, result.stdout)
        errors += f"clang-tidy exited with status {result.returncode} in {unit.sources[0].parent}\n"
    print(errors, end="", flush=True)
    return not errors


def main() -> int:
    units = list_translation_units()
    files = {Path(name).resolve() for name in sys.argv[1:]}
    unbuilt_sources = {file for file in files if file.suffix == ".cpp"}.difference(*(unit.sources for unit in units))
    for source in unbuilt_sources:
        print(f"{source}: error: no target in {BUILD_DIRECTORY} has this source")
    directories = {file.parent for file in files}
    units = [unit for unit in units if unit.sources[0].parent in directories]
    units.sort(key=lambda unit: sum(source.stat().st_size for source in unit.sources), reverse=True)
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        results = list(pool.map(check_translation_unit, units))
    return 0 if all(results) and not unbuilt_sources else 1


if __name__ == "__main__":
    sys.exit(main())
