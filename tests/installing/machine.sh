# Makes a throwaway machine in the namespaces that it was started in, and becomes root's shell on it.
# Its home is the folder $HOME, and all that it changes in /etc, /usr and /var is lost with it.
set -euo pipefail

layers=$HOME.layers
mkdir -p "$layers"
mount -t tmpfs none "$layers"
for top in etc usr var; do
    mkdir -p "$layers"/$top/{changes,work}
    mount -t overlay none -o "lowerdir=/$top,upperdir=$layers/$top/changes,workdir=$layers/$top/work" /$top
done
mkdir -p /var/lib/containers /etc/containers
for folder in /run /dev/shm /var/lib/containers; do mount -t tmpfs none $folder; done
# The containers get no control groups of their own, but crun still objects to seeing both versions.
! mountpoint -q /sys/fs/cgroup/unified || umount /sys/fs/cgroup/unified
cat >/etc/containers/containers.conf <<END
[containers]
cgroups = "disabled"
default_ulimits = []
log_driver = "k8s-file"
[engine]
cgroup_manager = "cgroupfs"
events_logger = "file"
END
echo "$HOSTS" >/etc/hosts
ip link set lo up

cd
exec bash
