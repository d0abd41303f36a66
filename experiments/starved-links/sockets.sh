#!/usr/bin/env bash
# Builds starved.rs against the links of the copy that it is run in, and runs it on the ports 25000 to 25299.
set -euo pipefail

mkdir -p crates/net/examples
cp "$(dirname "$0")/starved.rs" crates/net/examples
cargo build -p tallyrun-net --example starved
target/debug/examples/starved peers 300 25000 600 &
trap 'kill $!' EXIT
sleep 1
target/debug/examples/starved slow 300 25000 "$1"
