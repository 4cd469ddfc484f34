"""Usage: run_seeded_inputs.py FUZZER INPUT_COUNT [SEED]

Runs a libFuzzer target on the same pseudo-random inputs every time. libFuzzer's own `-seed` does not fix its inputs,
because it mutates by coverage and by compared values, which depend on addresses.
"""

import random
import subprocess
import sys
import tempfile
from pathlib import Path

MAX_INPUT_SIZE = 4096


def run_inputs(fuzzer, input_count, seed=1):
    generator = random.Random(seed)
    with tempfile.TemporaryDirectory() as directory:
        for index in range(input_count):
            size = round(MAX_INPUT_SIZE ** generator.uniform(0.25, 1))
            Path(directory, str(index)).write_bytes(generator.randbytes(size))
        return subprocess.run([fuzzer, "-runs=0", "-timeout=120", directory], check=False).returncode


if __name__ == "__main__":
    sys.exit(run_inputs(sys.argv[1], *map(int, sys.argv[2:])))
