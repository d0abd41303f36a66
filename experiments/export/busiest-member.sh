#!/usr/bin/env bash
# Usage: busiest-member.sh FOLDER [RATE] [SECONDS]
#
# Has the lab make a chain of the scenario `matched` on one validator, and exports the part of its busiest member.
# The export keeps up if that takes fewer seconds than the load lasted. It is run like at-scale.sh, which has the steps.
set -euo pipefail
mkdir "$1"
dir=$(realpath "$1") rate=${2:-200000} seconds=${3:-20}
steps() { EXPORT="--member 0" "$(dirname "$0")/at-scale.sh" "$dir" "$@"; }

# Whether one validator meets the scenario's limits on time does not matter here.
target/release/tallyrun-lab run scenarios/matched.toml --validators 1 --delays none --accounts "${ACCOUNTS:-10000000}" \
    --rate "$rate" --seconds "$seconds" --keep --out "$dir/lab" 2>&1 | grep offered || true
mv "$dir"/lab/data-* "$dir/net"
target/release/tallyrun node --config "$dir/net/validator-0/config.toml" &>"$dir/log" &
echo $! >"$dir/devnet.pid"
trap 'steps clean' EXIT
api=$(grep -om1 'http://[0-9.:]*' "$dir/net/validator-0/config.toml")
until curl --silent --fail "$api/v1/health" >/dev/null; do kill -0 $! && sleep 0.5 || exit; done
curl --silent "$api/v1/status" |
    jq --arg api "$api" '{network, genesis: "genesis.json", validators: [{name: "validator-0", $api, peer: "127.0.0.1:1"}]}' >"$dir/net/network.json"
echo "the load lasted $seconds s"
steps open catch-up check
