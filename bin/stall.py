#!/usr/bin/env python3
"""Runs a command, and now and then stops one of its JVMs for a moment, as a crowded host does.

It shows which tests depend on speed. It needs Linux, and does not suit a test that stops processes itself.
"""
import argparse
import os
import random
import signal
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path


def jvms_from(pid: int) -> list[int]:
    """That process and its descendants, as far as they are JVMs."""
    found = []
    with suppress(FileNotFoundError, ProcessLookupError):  # A process or thread may end at any moment.
        if Path(f"/proc/{pid}/comm").read_text().strip() == "java":
            found.append(pid)
        for children in Path(f"/proc/{pid}/task").glob("*/children"):
            for child in children.read_text().split():
                found += jvms_from(int(child))
    return found


def stall(pid: int, seconds: float) -> None:
    with suppress(ProcessLookupError):
        os.kill(pid, signal.SIGSTOP)
        try:
            time.sleep(seconds)
        finally:
            os.kill(pid, signal.SIGCONT)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--stall-seconds", type=float, default=3, help="the longest stop")
    parser.add_argument("--gap-seconds", type=float, default=3, help="the longest time between two stops")
    parser.add_argument("command", nargs=argparse.REMAINDER)
    flags = parser.parse_args()
    process = subprocess.Popen(flags.command)
    while process.poll() is None:
        time.sleep(random.uniform(0, flags.gap_seconds))
        if jvms := jvms_from(process.pid):
            stall(random.choice(jvms), random.uniform(0, flags.stall_seconds))
    return process.returncode


if __name__ == "__main__":
    sys.exit(main())
