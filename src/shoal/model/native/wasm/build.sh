#!/bin/sh
# Compiles the experts' kernels for the join page. Needs clang and lld. The result is committed, so that
# an install needs neither.
set -eu
cd "$(dirname "$0")"
"${CLANG:-clang}" --target=wasm32 -msimd128 -mbulk-memory -ffreestanding -nostdlib \
    -O3 -ffp-contract=off -Wall -Wextra -Werror -Wno-unused-function -I.. \
    -Wl,--no-entry,--strip-all,--stack-first,--export=__heap_base \
    -o ../../../front/web/join/kernels.wasm \
    ../expert_call.c ../expert_runs.c ../expert_sha256.c call.c path.c sha256.c
chmod a-x ../../../front/web/join/kernels.wasm
