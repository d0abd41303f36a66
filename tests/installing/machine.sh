# Makes a throwaway machine in the namespaces that it was started in, holds a ceremony there, and runs
# ./runbook as the operator of `alder`. Two other validators run, so there is no quorum without alder.
set -euxo pipefail
lab=$PWD

mkdir layers
mount -t tmpfs none layers
for top in etc usr var; do
    mkdir -p layers/$top/{changes,work}
    mount -t overlay none -o "lowerdir=/$top,upperdir=$lab/layers/$top/changes,workdir=$lab/layers/$top/work" /$top
done
mkdir -p /var/lib/containers /etc/containers
for folder in /run /dev/shm /var/lib/containers; do mount -t tmpfs none $folder; done
# The containers get no control groups of their own, but crun still objects to seeing both versions.
! mountpoint -q /sys/fs/cgroup/unified || umount /sys/fs/cgroup/unified
ip link set lo up
cat >/etc/containers/containers.conf <<END
[containers]
cgroups = "disabled"
default_ulimits = []
log_driver = "k8s-file"
[engine]
cgroup_manager = "cgroupfs"
events_logger = "file"
END

built() { "$TALLYRUN_BINARY" "$@"; }
eventually() { until "$@"; do sleep 0.2; done; }
settle() { built transfer 1 EUR --from 0 --to 1 --network "$lab/ceremony" --key "$lab/ceremony/member.key"; }
export XDG_STATE_HOME=$lab/state

mkdir ceremony
cd ceremony
echo name,role,key,proof,venues >parties.csv
for role in member issuer governor; do
    built keys new $role.key
    built genesis enrol --key $role.key --network-name harbour --name $role --role $role >>parties.csv
done
printf 'symbol,decimals,issuer\nEUR,2,issuer\n' >assets.csv
printf 'account,member,asset,amount\n0,0,0,1000000\n1,0,0,0\n' >balances.csv
port=640
for name in alder birch cedar dogwood; do
    mkdir ../$name
    built keys new ../$name/validator.key --validator
    built genesis describe --key ../$name/validator.key --network-name harbour --name $name \
        --peer 127.0.0.1:7$port --api http://127.0.0.1:8$port >$name.json
    port=$((port + 1))
done
built genesis assemble --name harbour --time 2024-01-02T08:00:00Z --parties parties.csv \
    --assets assets.csv --balances balances.csv --validators {alder,birch,cedar,dogwood}.json
for name in alder birch cedar; do cp genesis.json network.json balances.csv ../$name; done

for name in birch cedar; do
    cd "$lab/$name"
    built config --network . --key validator.key --balances balances.csv >config.toml
    (built init && "${PEERS_BINARY:-$TALLYRUN_BINARY}" node) >log 2>&1 &
done

cd "$lab/alder"
source ../runbook
