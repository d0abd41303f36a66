#!/usr/bin/env bash
# Usage: at-scale.sh FOLDER STEP...
#
# Measures the export of a long chain, in steps that can be run one at a time. Run it as root from
# the top of the repository, after `cargo build --release -p tallyrun -p tallyrun-export --bins --examples`.
#
#   chain      makes a chain of $TRANSACTIONS over $ACCOUNTS, on one validator
#   open       starts a PostgreSQL with fsync on, and writes the opening balances
#   catch-up   exports the chain, and prints the rate
#   check      compares 300 accounts with their certified reads
#   query      times statements and searches, each with a new key and on a new connection
#   drop       removes the database
#   clean      removes everything
#
# $EXPORT holds further options for the exporter, such as `--member 50`. $SERVER is the server's folder.
set -euo pipefail
: "${ACCOUNTS:=10000000}" "${TRANSACTIONS:=25000000}" "${EXPORT:=}"
: "${SETTINGS:=-c shared_buffers=8GB -c max_wal_size=32GB -c wal_buffers=256MB}"
build=$PWD/target/release bin=$(ls -d /usr/lib/postgresql/*/bin | tail -1)
dir=$(realpath "$1") && shift
: "${SERVER:=$dir/server}"
mkdir -p "$dir" && cd "$dir"
export XDG_STATE_HOME=$dir TALLYRUN_NETWORK=$dir/net
export TALLYRUN_POSTGRES="host=$SERVER user=postgres"

server() { runuser -u postgres -- "$bin/$1" "${@:2}" >/dev/null; }
sql() { psql "$TALLYRUN_POSTGRES" -XAtq "$@"; }
since() { awk "BEGIN { print $EPOCHREALTIME - $1 }"; }

chain() {
    "$build/tallyrun" devnet --dir net --validators 1 --accounts "$ACCOUNTS" --json >ready 2>log &
    echo $! >devnet.pid
    until sleep 0.2 && [ -s ready ]; do kill -0 $!; done
    "$build/examples/traffic" net "$TRANSACTIONS"
}

open() {
    install -d -o postgres "$SERVER"
    server initdb -D "$SERVER/data" -A trust
    server pg_ctl start -D "$SERVER/data" -l "$SERVER/log" -o "-h '' -k $SERVER $SETTINGS"
    local began=$EPOCHREALTIME
    "$build/tallyrun" export --until 1 $EXPORT &>/dev/null
    echo "opening balances: $(since "$began") s"
}

catch-up() {
    local began=$EPOCHREALTIME count seconds
    count=$("$build/tallyrun" export --once --json $EXPORT | jq .transactions)
    seconds=$(since "$began")
    echo "$count transactions kept in $seconds s: $(awk "BEGIN { print int($count / $seconds) }") a second"
    sql -c "SELECT pg_size_pretty(pg_database_size('postgres'))"
}

check() {
    local held='.state.account.holdings | map("\(.asset)|\(.amount)") | .[]'
    for account in $(sql -c "SELECT min(id) FROM accounts UNION ALL (SELECT id FROM accounts ORDER BY random() LIMIT 299)"); do
        diff <("$build/tallyrun" account "$account" --json | jq -r "$held") \
            <(sql -c "SELECT asset, amount FROM balances WHERE account = $account AND amount > 0 ORDER BY 1")
    done
    echo "300 accounts agree with their certified reads"
}

# The first argument names the query, the second lists its keys, and in the third KEY stands for one.
timed() {
    sql -c "$2" | while read -r key; do
        sql -c '\timing on' -c "${3//KEY/$key}" | awk '/^Time:/ { print $2, NR - 1 }'
    done | sort -n | awk -v name="$1" '{ ms[NR] = $1; rows += $2 } END { if (NR)
        printf "%s: %d times, %.1f rows, median %.1f ms, worst %.1f ms\n", name, NR, rows / NR, ms[int((NR + 1) / 2)], ms[NR] }'
}

query() {
    local sample="FROM written_transactions TABLESAMPLE SYSTEM (2)" some="ORDER BY random() LIMIT 200"
    local statement="SELECT * FROM statement WHERE account = KEY ORDER BY height, index, asset"
    local own="(SELECT id FROM accounts WHERE id = from_account) >= 16"
    timed "statement" "SELECT from_account $sample WHERE $own $some" "$statement"
    timed "by reference" "SELECT reference $sample WHERE reference IS NOT NULL $some" \
        "SELECT * FROM transactions WHERE 'KEY' IN (reference, to_reference)"
    timed "by trade id" "SELECT trade $sample WHERE trade IS NOT NULL $some" \
        "SELECT * FROM instructions WHERE trade = 'KEY'"
    timed "who signed" "SELECT reference $sample WHERE reference IS NOT NULL $some" \
        "SELECT party FROM transactions JOIN signers USING (height, index) WHERE reference = 'KEY'"
    timed "a member's failed instructions" "SELECT generate_series(40, 59)" \
        "SELECT * FROM failed_instructions WHERE member = KEY"
    timed "a market account's statement" "SELECT id FROM accounts WHERE id = 3" "$statement"
}

drop() {
    server pg_ctl stop -D "$SERVER/data" -m immediate || true
    rm -rf "$SERVER"
}

clean() {
    drop
    kill "$(cat devnet.pid)" && tail --pid "$(cat devnet.pid)" -f /dev/null
    rm -r "$dir"
}

for step; do "$step"; done
