#!/usr/bin/env python3
"""Runs the tests of the known issues on real processes, side by side, each in namespaces of its own. It needs root.

A test that is marked as a known issue must break its promise, and any other must keep it.
"""
import argparse
import importlib
import os
import shutil
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE = Path(__file__).resolve().parent
sys.dont_write_bytecode = True
sys.path.append(str(HERE.parents[1] / "benchmarks/faults"))

from harness import host  # noqa: E402
from marks import MARKS, BrokenPromise, Test  # noqa: E402

# Every process of a test ends with its PID namespace. The shell is that namespace's first process, and reaps orphans.
ISOLATED = [*host.UNSHARE, "--pid", "--fork", "--kill-child", "--mount-proc", "bash", "-c", 'ip link set lo up && "$@"; exit $?', "-"]
BROKEN_STATUS = 3
TIMEOUT_SECONDS = 1800


def all_tests() -> dict[str, Test]:
    modules = [importlib.import_module(file.stem) for file in sorted(HERE.glob("test_*.py"))]
    return {f"{module.__name__}.{name}": test for module in modules for name, test in vars(module).items() if name.startswith("test_")}


def matches(word: str, name: str, test: Test) -> bool:
    return word in MARKS[test].issues or word in name


def run_here(test: Test, control: bool) -> int:
    try:
        test(control)
    except BrokenPromise as broken:
        print(" ".join(str(broken).split())[:300])
        return BROKEN_STATUS
    print("the promise holds")
    return 0


def run_isolated(name: str, test: Test, control: bool) -> bool:
    """Prints the verdict, and returns whether it is the expected one. Otherwise the test's folder is kept."""
    marks, began, folder = MARKS[test], time.monotonic(), Path(tempfile.mkdtemp(prefix="baton-known-"))
    command = [*ISOLATED, sys.executable, "-u", str(HERE / "run.py"), "--inside", name, *["--control"] * control]
    with (folder / "test.txt").open("a") as output:
        try:
            for download in marks.downloads:
                download(folder)
            status = subprocess.run(command, cwd=folder, stdin=subprocess.DEVNULL, stdout=output, stderr=output, timeout=TIMEOUT_SECONDS,
                                    env=os.environ | {"IN_OWN_NAMESPACES": "1", "BATON_NO_BUILD": "1"}).returncode
        except (subprocess.SubprocessError, OSError) as trouble:
            print(trouble, file=output)
            status = 1
    if marks.issues and not control:
        verdict = {BROKEN_STATUS: "known", 0: "NOT SHOWN"}.get(status, "ERROR")
    else:
        verdict = {BROKEN_STATUS: "FAILED", 0: "passed"}.get(status, "ERROR")
    lines = [f"{verdict:9} {' '.join([*marks.issues, name])} ({time.monotonic() - began:.0f} s)",
             *(folder / "test.txt").read_text(errors="replace").splitlines()[-12 if verdict == "ERROR" else -1:]]
    is_expected = verdict in ("known", "passed")
    if is_expected:
        shutil.rmtree(folder, ignore_errors=True)
    else:
        lines.append(f"Its files are in {folder}." + " If the bug is fixed, take the test's mark off." * (verdict == "NOT SHOWN"))
    print("\n          ".join(lines), flush=True)
    return is_expected


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("words", nargs="*", metavar="NAME", help="an issue such as user-2, or a part of a name such as test_deploys")
    parser.add_argument("--control", action="store_true", help="leave out each bug's trigger, so that every promise must hold")
    parser.add_argument("--ci", action="store_true", help="only the tests whose outcome does not depend on the machine or on chance")
    parser.add_argument("--list", action="store_true", help="name the tests, and say why CI leaves some out")
    parser.add_argument("--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) // 4), help="how many run at once")
    parser.add_argument("--inside", help=argparse.SUPPRESS)
    flags, tests = parser.parse_args(), all_tests()
    if flags.inside:
        return run_here(tests[flags.inside], flags.control)
    if unknown := [word for word in flags.words if not any(matches(word, *each) for each in tests.items())]:
        parser.error(f"no test matches {', '.join(unknown)}")
    chosen = {name: test for name, test in tests.items()
              if any(matches(word, name, test) for word in flags.words or [""]) and not (flags.ci and MARKS[test].reasons_against_ci)}
    if flags.list:
        for name, test in chosen.items():
            print(*MARKS[test].issues, name, *(f"(not in CI: {reason})" for reason in MARKS[test].reasons_against_ci))
        return 0
    if not host.succeeds(*ISOLATED, "true"):
        print("SKIPPED: the tests of the known issues need root, namespaces and `ip`.")
        return 0 if flags.ci else 1
    host.run(host.BATON, "--help", stdout=subprocess.DEVNULL)  # Builds, if a source has changed.
    with ThreadPoolExecutor(flags.jobs) as pool:
        outcomes = list(pool.map(lambda name: run_isolated(name, chosen[name], flags.control), chosen))
    print(f"Known issues: {sum(outcomes)} of {len(outcomes)} tests ended as expected.")
    return 0 if all(outcomes) else 1


if __name__ == "__main__":
    sys.exit(main())
