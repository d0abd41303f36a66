#!/usr/bin/env bash
# Usage: crowd.sh VALIDATORS ENVELOPES_PER_SECOND SECONDS [STALL_SECONDS]
#
# Runs the client's `crowd` example against a fresh devnet with the `continents` delays. Run it from
# the top of the repository, after `cargo build --release --bins --examples`. A stall pauses the
# last third of the validators and one more, three seconds in.
set -euo pipefail
dir=$(mktemp -d)
trap 'kill $(jobs -pr); wait; rm -r "$dir"' EXIT
target/release/tallyrun devnet --dir "$dir" --validators "$1" --delays continents --json >"$dir/ready" 2>/dev/null &
until sleep 0.2 && [ -s "$dir/ready" ]; do kill -0 $!; done

"${CROWD:-target/release/examples/crowd}" "$dir" "$2" "$3" >"$dir/report" &
crowd=$!
ticks() { awk '{ print $14 + $15 }' /proc/$crowd/stat 2>/dev/null; }
until sleep 0.02 && [ -s "$dir/report" ]; do kill -0 $crowd; done
signing=$(ticks)
if [ $# = 4 ]; then
    paused=$(jq ".validators[-$(($1 / 3 + 1)):][].pid" "$dir/network.json")
    (sleep 3; kill -STOP $paused; sleep "$4"; kill -CONT $paused) &
fi
while now=$(ticks) && peak=$(grep VmHWM /proc/$crowd/status 2>/dev/null); do
    used=$((now - signing)) memory=${peak//[^0-9]/}
    sleep 0.1
done
copies=$(for api in $(jq -r '.validators[].api' "$dir/network.json"); do curl -s "$api/metrics"; done |
    awk '/^tallyrun_admitted_envelopes/ { sum += $2 } END { print sum }')
echo "$(tail -1 "$dir/report"); $copies admitted; $((used * 10000 / ($2 * $3))) us each; $((memory / 1024)) MiB"
