"""The commands that the harness runs, and which faults this machine allows."""
import functools
import os
import shutil
import subprocess
import sys
import tempfile
from datetime import datetime
from pathlib import Path

HOME = Path(os.environ.get("BATON_HOME") or Path(__file__).resolve().parents[3])
BATON = HOME / "bin/baton"
KESTREL = HOME / "examples/kestrel/src/main/java"
BLKIO = Path("/sys/fs/cgroup/blkio")
UNSHARE = ["unshare", "--net", "--mount"]


class NotAllowed(Exception):
    """This machine cannot cause the fault. It is raised before any node is harmed."""


def run(*command, **options):
    return subprocess.run([str(word) for word in command], check=True, **options)


def succeeds(*command):
    return bool(shutil.which(command[0])) and subprocess.run(command, capture_output=True).returncode == 0


def say(text):
    print(datetime.now().strftime("%H:%M:%S.%f")[:-3], text, flush=True)


def is_root():
    return os.geteuid() == 0


def is_isolated():
    return "IN_OWN_NAMESPACES" in os.environ


def enter_namespaces():
    """Starts this program again in network and mount namespaces of its own, so that no fault touches the host."""
    if is_isolated():
        run("ip", "link", "set", "lo", "up")
    elif is_root() and succeeds(*UNSHARE, "ip", "link", "set", "lo", "up"):
        os.execvpe("unshare", [*UNSHARE, sys.executable, *sys.argv], os.environ | {"IN_OWN_NAMESPACES": "1"})


def can_filter(chain):
    return is_isolated() and succeeds("nft", f"table ip probe {{ chain leaving {{ {chain}; }}; }}; delete table ip probe")


def can_mount():
    with tempfile.TemporaryDirectory() as folder:
        return (is_isolated() and succeeds("mkfs.ext4", "-q", f"{folder}/image", "8M")
                and succeeds("mount", "-o", "loop", f"{folder}/image", folder) and succeeds("umount", folder))


ABILITIES = {
    "firewall": ("root, namespaces and nftables",
                 lambda: can_filter("type filter hook output priority 0; meta skgid 1 ct mark set 1")),
    "redirects": ("root, namespaces and nftables with NAT",
                  lambda: can_filter("type nat hook output priority -100; tcp dport 1 redirect to :2")),
    "disks": ("root, namespaces, loop devices and ext4", can_mount),
    "slow disks": ("root, loop devices and the blkio controller of cgroup v1",
                   lambda: allows("disks") and os.access(BLKIO, os.W_OK)),
    "clocks": ("gcc", lambda: bool(shutil.which("gcc"))),
}


@functools.cache
def allows(ability):
    return ABILITIES[ability][1]()


def require(ability):
    if not allows(ability):
        raise NotAllowed(f"it needs {ABILITIES[ability][0]}")
