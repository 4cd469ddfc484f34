"""A 32-bit process that executes the system calls of a test."""

import contextlib
import platform
import struct
import subprocess

import pytest
from harness import run_command

# It reads a call's number and six arguments, and writes the result. It needs no 32-bit C library.
SOURCE = r"""
.macro transfer number, descriptor, length
  mov $\number, %eax; mov $\descriptor, %ebx; mov $registers, %ecx; mov $\length, %edx; int $0x80
.endm
.lcomm registers, 28
.globl _start
_start:
  transfer 3, 0, 28
  cmp $28, %eax; jne exit
  mov registers, %eax; mov registers+4, %ebx; mov registers+8, %ecx; mov registers+12, %edx
  mov registers+16, %esi; mov registers+20, %edi; mov registers+24, %ebp
  int $0x80
  mov %eax, registers
  transfer 4, 1, 4
  jmp _start
exit:
  mov $1, %eax; xor %ebx, %ebx; int $0x80
"""
CALL_NUMBERS = {"open": 5, "chdir": 12, "access": 33, "mmap2": 192, "ftruncate64": 194, "pwritev": 334}
requires_i386 = pytest.mark.skipif(platform.machine() != "x86_64", reason="runs a program for i386")


class I386Process:
    def __init__(self, process):
        self.process = process
        self.free_address = self.map_memory(1 << 20)

    def call(self, name, *arguments):
        """Returns the result, or a negative errno value. An argument of the type bytes becomes a C string."""
        values = [self.store_bytes(value + b"\0") if isinstance(value, bytes) else value for value in arguments]
        self.process.stdin.write(struct.pack("7I", CALL_NUMBERS[name], *values, *[0] * (6 - len(values))))
        (result,) = struct.unpack("I", self.process.stdout.read(4))
        return result - 2**32 if result > 2**32 - 4096 else result

    def map_memory(self, length, descriptor=None):
        read_and_write, private, anonymous = 3, 2, 0x20
        flags = private | anonymous if descriptor is None else private
        return self.call("mmap2", 0, length, read_and_write, flags, descriptor or 0, 0)

    def store_bytes(self, data):
        """Returns their address."""
        address = self.free_address
        with open(f"/proc/{self.process.pid}/mem", "r+b", buffering=0) as memory:
            memory.seek(address)
            memory.write(data)
        self.free_address += len(data)
        return address


@contextlib.contextmanager
def start_i386_process(directory):
    program = directory / "i386-program"
    if not program.exists():
        run_command("clang++-19", "-m32", "-nostdlib", "-static", "-xassembler", "-", "-o", program, input=SOURCE)
    with subprocess.Popen(program, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0) as process:
        yield I386Process(process)
