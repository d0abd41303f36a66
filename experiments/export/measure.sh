#!/usr/bin/env bash
# Usage: measure.sh ACCOUNTS RATE SECONDS [PostgreSQL options]
#
# Exports a loaded devnet into a fresh PostgreSQL with fsync on, and prints how far the database
# trails the clock. Then exports the same chain again, as fast as it goes. Run it as root from the
# top of the repository, after `cargo build --release`.
set -euo pipefail
accounts=$1 rate=$2 seconds=$3
shift 3
tallyrun=$PWD/target/release/tallyrun
bin=$(ls -d /usr/lib/postgresql/*/bin | tail -1)
dir=$(mktemp -d)
chown postgres "$dir"
cd "$dir"
export XDG_STATE_HOME=$dir TALLYRUN_NETWORK=$dir/net

server() { runuser -u postgres -- "$bin/$1" "${@:2}" >/dev/null; }
sql() { psql -h "$dir" -U postgres -XAtc "$1"; }
export_all() { exec "$tallyrun" export --postgres "host=$dir user=postgres" "$@"; }
devnet() {
    "$tallyrun" devnet --dir net --accounts "$accounts" --json "$@" >ready 2>/dev/null &
    devnet=$!
    until sleep 0.2 && [ -s ready ]; do kill -0 $devnet; done
}
stop() { kill "$1" && wait "$1"; }
since() { awk "BEGIN { print $EPOCHREALTIME - $1 }"; }
trap 'kill $(jobs -p) 2>/dev/null; wait; server pg_ctl stop -D data -m immediate; rm -r "$dir"' EXIT

server initdb -D data -A trust
server pg_ctl start -D data -l log -o "-h '' -k $dir $*"
devnet
began=$EPOCHREALTIME
(export_all --until 1) >/dev/null 2>&1
echo "opening balances: $(since "$began") s"
sql "CREATE DATABASE opened TEMPLATE postgres STRATEGY file_copy" >/dev/null
stop $devnet

(export_all) >/dev/null 2>&1 &
exporter=$!
devnet --load "$rate"
newest="SELECT round(extract(epoch FROM now() - time), 1) FROM transactions ORDER BY height DESC LIMIT 1"
echo -n "seconds behind, every five:"
for _ in $(seq $((seconds / 5))); do sleep 5 && echo -n " $(sql "$newest")"; done
echo
stop $devnet
stop $exporter

devnet
height=$("$tallyrun" account 0 --json | jq .height)
began=$EPOCHREALTIME
count=$("$tallyrun" export --postgres "host=$dir user=postgres dbname=opened" --until "$height" --json | jq .transactions)
echo "$count transactions, catching up at $(awk "BEGIN { print int($count / $(since "$began")) }") tx/s"
