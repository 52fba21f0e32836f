#!/usr/bin/env python3
"""Prints where the memory of a cluster's workers is, once a minute until they stop. Needs Linux.

    benchmarks/memory.py CLUSTER_DIR [SECONDS]

The live heap is the first worker's, after a full collection that this forces, so it spoils p99.
The other columns are the last worker's, which is left alone. All are in MB.
"""
import json
import os
import re
import subprocess
import sys
import time

JCMD = os.path.join(os.environ["JAVA_HOME"], "bin", "jcmd") if "JAVA_HOME" in os.environ else "jcmd"


def old_generation(pid, collect):
    if collect:
        subprocess.run([JCMD, str(pid), "GC.run"], capture_output=True, check=True)
    info = subprocess.run([JCMD, str(pid), "GC.heap_info"], capture_output=True, check=True)
    return int(re.search(rb"ParOldGen.*used (\d+)K", info.stdout)[1]) >> 10


def resident(pid):
    """Anonymous memory, and the cached pages of the store's tables and of its entries."""
    kilobytes = {"anonymous": 0, "/table": 0, ".entries": 0}
    with open(f"/proc/{pid}/smaps") as maps:
        for line in maps:
            if re.match(r"[0-9a-f]+-", line):
                kind = next((name for name in ("/table", ".entries") if name in line), None)
            elif line.startswith("Anonymous:"):
                kilobytes["anonymous"] += int(line.split()[1])
            elif line.startswith("Rss:") and kind:
                kilobytes[kind] += int(line.split()[1])
    return [size >> 10 for size in kilobytes.values()]


def main():
    with open(sys.argv[1] + "/cluster.json") as listing:
        pids = [node["pid"] for node in json.load(listing)["nodes"] if node["role"] == "worker"]
    period = float(sys.argv[2]) if len(sys.argv) > 2 else 60
    start = time.time()
    print("second  live heap  old generation  anonymous  cached tables  cached entries")
    try:
        while True:
            row = [old_generation(pids[0], True), old_generation(pids[-1], False), *resident(pids[-1])]
            print("{:6.0f} {:10} {:15} {:10} {:14} {:15}".format(time.time() - start, *row), flush=True)
            time.sleep(period - (time.time() - start) % period)
    except (OSError, subprocess.CalledProcessError):
        pass  # The cluster has stopped.


if __name__ == "__main__":
    main()
