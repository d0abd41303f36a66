#!/usr/bin/env bash
# Runs the `mesh` example in a network namespace of its own, and drops every packet there for a
# while. The longest silence that it reports, less SECONDS, is how long the links took to heal.
#
#     unshare --net --map-root-user partition.sh SECONDS path/to/mesh [its options]
set -euo pipefail
[ "$(ip -oneline link show up | wc -l)" = 0 ] || { echo "run this under unshare --net" >&2; exit 1; }

seconds=$1
shift
ip link set lo up
"$@" --seconds $((seconds + 10)) &
sleep 9
nft add table inet cut
nft add chain inet cut input '{ type filter hook input priority 0; policy drop; }'
sleep "$seconds"
nft delete table inet cut
wait $!
