#!/bin/sh
# Installs the programs that the tests drive, unless they are on PATH.
set -eu
has() { command -v "$1" >/dev/null; }
lacks() { echo "The tests need $1. $2" >&2; exit 1; }

if ! has mongod; then
    has micromamba || lacks "MongoDB 8's mongod" "Put it on PATH, or install micromamba and run this again."
    micromamba create --quiet --yes --prefix "$PWD/.tools/mongo" --channel conda-forge mongodb=8.0
fi
if ! has weed && [ ! -x .tools/weed/bin/weed ]; then
    has micromamba || lacks "SeaweedFS 4's weed" "Put it on PATH, or install micromamba and run this again."
    micromamba create --quiet --yes --prefix "$PWD/.tools/weed" --channel conda-forge seaweedfs=4.18
fi
for pair in chromium:chromium npm:npm ip:iproute2 nsenter:util-linux; do
    program=${pair%:*} package=${pair#*:}
    if ! has $program; then
        has apt-get && [ "$(id -u)" = 0 ] || lacks $program "On Debian: sudo apt-get install $package"
        apt-get update -qq
        DEBIAN_FRONTEND=noninteractive apt-get install -qq --yes $package >/dev/null
    fi
done
npm install --silent --prefix tests/js --no-package-lock
