"""Checks the history of a version number that one process increments while others read it."""

import contextlib
import mmap
import multiprocessing


class VersionHistory:
    """Each read must be linearizable: at least every version that was written or read before its start."""

    def __init__(self, read_functions):
        self.read_functions = read_functions
        # The latest result of each reader, the latest finished write, the latest started write, and the stop flag.
        self.values = memoryview(mmap.mmap(-1, 8 * (len(read_functions) + 3))).cast("Q")

    def write_next_version(self, write_version):
        self.values[-2] += 1
        write_version(self.values[-2])
        self.values[-3] = self.values[-2]

    def have_all_read_latest_version(self):
        return min(self.values[:-2]) == self.values[-2]

    def check_reads(self, index):
        while not self.values[-1]:
            min_version = max(self.values[:-2])
            version = self.read_functions[index](self.values[index])
            assert min_version <= version <= self.values[-2], f"reader {index} got {version} after {min_version}"
            self.values[index] = version

    @contextlib.contextmanager
    def run_readers(self):
        """Calls each read function in a loop of its own process, with its previous result."""
        context = multiprocessing.get_context("fork")
        readers = [context.Process(target=self.check_reads, args=[index]) for index in range(len(self.read_functions))]
        for reader in readers:
            reader.start()
        try:
            yield
        finally:
            self.values[-1] = 1
            for reader in readers:
                reader.join()
            assert [reader.exitcode for reader in readers] == [0] * len(readers)
