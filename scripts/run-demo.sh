#!/bin/sh
# Starts a local cluster, streams one reply from it, and stays up until Ctrl-C.
set -eu
url="http://127.0.0.1:$1"
rm -f .shoal/cluster.json
(
    until [ -f .shoal/cluster.json ]; do
        kill -0 $$ 2>/dev/null || exit 0
        sleep 0.2
    done
    printf '\n> Tell me about the sea.\n'
    shoal chat --url "$url" "Tell me about the sea."
    printf '\nThat was a toy model. Open one of the links above, or stop the cluster with Ctrl-C.\n'
) &
exec shoal up --port "$1"
