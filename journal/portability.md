# Kernels for Windows and Arm, without either at hand

Volunteers mostly have Windows, Macs and phones. The experts' kernels used GCC's built-ins and 128-bit integers, which
MSVC lacks, and Arm had only the portable loop.

`native/compiler.h` now holds every extension, each with a form in ISO C11. Products modulo 2^61 - 1 need no wide
integer, since a shift there is a rotation. One routine asks an x86 processor for its features under every compiler.
Arm has a path on `sdot`, chosen at run time. The trunk's kernels stay GNU C, since no coordinator runs on Windows.

| built by | run on | result |
| --- | --- | --- |
| GCC 12 and Clang 14, for AArch64 Linux | QEMU as a Neoverse N1, with CPython 3.11 | 192 of 192 tests of experts, packing and proofs, each |
| the same | QEMU as a Cortex-A53, which has no `sdot` | takes the portable path, and gives the known answer |
| MinGW's GCC, for Windows, without extensions | Wine 8, with CPython 3.11 for Windows | 252 of 252, on all three x86 paths |
| Clang 14 for MSVC's x86-64 target | not run | the files that need no Python headers parse |

**MSVC itself has never built them**, and no real Arm processor has run them, so the path's speed is unknown.

The cross-build paid for itself. With `target("+dotprod")`, GCC's assembler refused `sdot`. The kernels are an optional
part of an install, so every Arm volunteer with GCC would have lost even the portable path. It needs the architecture's
name as well.
