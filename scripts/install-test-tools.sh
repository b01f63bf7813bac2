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
if [ ! -e .tools/vulkan/lib/libvulkan_lvp.so ]; then
    has micromamba || lacks "Mesa's software Vulkan" "Install micromamba, and run this again."
    micromamba create --quiet --yes --prefix "$PWD/.tools/vulkan" --channel conda-forge mesa-lavapipe=26 libvulkan-loader
fi
if ! has promtool && [ ! -x .tools/prometheus/usr/bin/promtool ]; then
    # conda-forge's Prometheus lacks it. Debian's is only unpacked, since installing it would start a server.
    has apt-get || lacks "Prometheus's promtool" "Put it on PATH."
    [ "$(id -u)" != 0 ] || apt-get update -qq
    mkdir -p .tools/prometheus
    (
        cd .tools/prometheus
        apt-get download -qq $(apt-cache search --names-only '^(prometheus|promtool)$' | cut -d' ' -f1)
        for package in *.deb; do dpkg -x "$package" . && rm "$package"; done
    )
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
