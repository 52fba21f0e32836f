#!/usr/bin/env python3
"""Keeps three quarters of a local cluster's stores out of the page cache, and prints how long the engines wait for the disk.

Run it beside any load, as `sudo benchmarks/page_out.py DIR SECONDS`. DIR is that of `baton cluster up`.
"""
import ctypes
import json
import os
import sys
import threading
import time
from pathlib import Path

PROCESS_MADVISE = 440
PAGE_OUT = 21
REGION_BYTES = 2 << 20
LIBC = ctypes.CDLL(None, use_errno=True)


def page_out(pid: int) -> None:
    """Always spares the same quarter of the regions of the worker's mapped files."""
    process = os.pidfd_open(pid)
    for line in Path(f"/proc/{pid}/maps").read_text().splitlines():
        if "/store/" in line:
            bounds, _, _, _, inode = line.split()[:5]
            start, end = (int(bound, 16) for bound in bounds.split("-"))
            for number, address in enumerate(range(start, end, REGION_BYTES), int(inode)):
                region = (ctypes.c_size_t * 2)(address, min(REGION_BYTES, end - address))
                if number % 4 and LIBC.syscall(PROCESS_MADVISE, process, region, 1, PAGE_OUT, 0) < 0:
                    problem = OSError(ctypes.get_errno(), "process_madvise")
                    if isinstance(problem, PermissionError):  # Any other error means that the file has been unmapped since.
                        raise problem
    os.close(process)


def keep_paging_out(pids: list[int], end: float) -> None:
    while time.monotonic() < end:
        for pid in pids:
            page_out(pid)
        time.sleep(1)


def runs_in(pid: int, folder: str) -> bool:
    """The ID of a worker that has stopped may now be another process's."""
    command = Path(f"/proc/{pid}/cmdline")
    return command.exists() and os.fsencode(folder) in command.read_bytes().split(b"\0")


def main() -> None:
    nodes = json.loads(Path(sys.argv[1], "cluster.json").read_text())["nodes"]
    pids = [node["pid"] for node in nodes if node["role"] == "worker" and runs_in(node["pid"], node["data"])]
    tasks = [task for pid in pids for task in Path(f"/proc/{pid}/task").iterdir()]
    engines = [task / "stat" for task in tasks if (task / "comm").read_text().startswith("engine")]
    pager = threading.Thread(target=keep_paging_out, args=(pids, time.monotonic() + float(sys.argv[2])))
    pager.start()
    states: list[str] = []
    while pager.is_alive():
        states += [engine.read_text().rpartition(")")[2].split()[0] for engine in engines]
        time.sleep(0.01)
    print(f"the engines waited for the disk in {states.count('D') / len(states):.1%} of {len(states)} samples")


if __name__ == "__main__":
    main()
