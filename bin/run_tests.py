#!/usr/bin/env python3
"""Runs the compiled JUnit tests side by side, in several JVMs. bin/test builds them first, and then calls this.

Each class that uses a tag is slow, so it gets a JVM of its own. The other classes of a module share one.
"""
import argparse
import os
import queue
import re
import shutil
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor, as_completed
from dataclasses import dataclass
from pathlib import Path
from xml.etree import ElementTree

HOME = Path(__file__).resolve().parent.parent
REPORTS = HOME / "target/test-reports"
CORES_PER_LANE = 3
MAX_LANES = 8
# Each lane has ports of its own, since a test finds a port free long before a node binds it. A cluster takes a thousand in
# a row, and a lane must still have them beside another server. All lanes lie below the fault harness's ports, from 27,000.
FIRST_PORT, PORTS_PER_LANE = 2_000, 3_000
# A class that reads this property runs in that many JVMs, each with a share of its cases.
SHARD_PROPERTY, SHARD_COUNT = "baton.shard", 4
HANG_SECONDS = 30 * 60
JVM_OPTIONS = ["-ea", "--add-exports=java.base/jdk.internal.vm=ALL-UNNAMED", "--enable-native-access=ALL-UNNAMED",
               "-XX:-OmitStackTraceInFastThrow", "-XX:+UseParallelGC", f"-Dbaton.home={HOME}"]


@dataclass(frozen=True)
class Job:
    """The test classes that one JVM runs."""

    name: str
    module: Path
    classes: list[str]
    starts_processes: bool
    properties: tuple[str, ...] = ()


@dataclass(frozen=True)
class Result:
    job: Job
    seconds: float
    passed: int
    failed: int
    skipped: int
    unmet_needs: set[str]


class Lanes:
    """Half of the lanes are always open to real processes, and the others only while the cores keep up.

    A core may be shared with other machines, so their number does not say how many processes can meet their deadlines.
    """

    def __init__(self, cores: int) -> None:
        self.cores = cores
        self.count = max(1, min(MAX_LANES, cores // CORES_PER_LANE))
        self.turn = threading.Lock()
        self.free: queue.Queue[int] = queue.Queue()
        for lane in range(self.count):
            self.free.put(lane)

    def take(self, job: Job) -> int:
        with self.turn:
            while job.starts_processes and self.free.qsize() <= self.count // 2 and runnable_threads() > self.cores:
                pass
            return self.free.get()


def runnable_threads() -> float:
    """Their mean number over the next two seconds, since the load average lags by a minute. Zero where Linux does not tell."""
    source, counts = Path("/proc/loadavg"), []
    for _ in range(20 if source.exists() else 0):
        time.sleep(0.1)
        counts.append(int(source.read_text().split()[3].split("/")[0]))
    return sum(counts) / max(1, len(counts))


def all_modules() -> list[Path]:
    return [HOME / str(module.text) for module in ElementTree.parse(HOME / "pom.xml").findall("{*}modules/{*}module")]


def jobs_of(module: Path, quick_only: bool) -> list[Job]:
    sources = module / "src/test/java"
    jobs, untagged = [], []
    for source in sorted(sources.rglob("*Test.java")):
        name = ".".join(source.relative_to(sources).with_suffix("").parts)
        text = source.read_text(encoding="utf-8")
        if "@Tag(" not in text:
            untagged.append(name)
        elif quick_only:
            continue
        elif f'"{SHARD_PROPERTY}"' in text:
            jobs += [Job(f"{source.stem}-{shard}", module, [name], False, (f"-D{SHARD_PROPERTY}={shard}/{SHARD_COUNT}",))
                     for shard in range(1, SHARD_COUNT + 1)]
        else:
            jobs.append(Job(source.stem, module, [name], '@Tag("processes")' in text))
    return jobs + ([Job(module.name, module, untagged, False)] if untagged else [])


def port_options(lane: int) -> list[str]:
    first = FIRST_PORT + lane * PORTS_PER_LANE
    return [f"-Dbaton.ports.from={first}", f"-Dbaton.ports.to={first + PORTS_PER_LANE}"]


def command_of(job: Job, properties: list[str]) -> list[str]:
    target = job.module / "target"
    class_path = [target / "test-classes", target / "classes", (target / "test-class-path").read_text(encoding="utf-8")]
    # Tests in memory yield to those of real processes, since only those have deadlines.
    priority = [] if job.starts_processes else ["nice"]
    return [*priority, os.environ["JAVA_HOME"] + "/bin/java", *JVM_OPTIONS, *properties, *job.properties,
            "-cp", os.pathsep.join(map(str, class_path)), "org.junit.platform.console.ConsoleLauncher", "execute",
            "--disable-banner", "--disable-ansi-colors", "--details=summary", "--fail-if-no-tests",
            f"--reports-dir={REPORTS / job.name}", *(f"--select-class={name}" for name in job.classes)]


def run(job: Job, lanes: Lanes, properties: list[str]) -> Result:
    folder = REPORTS / job.name
    folder.mkdir(parents=True)
    lane, start = lanes.take(job), time.monotonic()
    ports = port_options(lane)
    environment = {**os.environ, "BATON_JAVA_OPTS": " ".join(ports)}
    try:
        with open(folder / "output.txt", "wb") as output:
            status = subprocess.run(command_of(job, properties + ports), cwd=job.module, env=environment, stdin=subprocess.DEVNULL,
                                    stdout=output, stderr=subprocess.STDOUT, timeout=HANG_SECONDS).returncode
    except subprocess.TimeoutExpired:
        status = -1
    finally:
        lanes.free.put(lane)
    suites = [ElementTree.parse(report).getroot().attrib for report in folder.glob("TEST-*.xml")]
    tests, failures, errors, skipped = (sum(int(suite[count]) for suite in suites) for count in ("tests", "failures", "errors", "skipped"))
    # A JVM that dies or hangs writes no report, and counts as one failure.
    failed = max(failures + errors, int(status != 0))
    return Result(job, time.monotonic() - start, tests - failures - errors - skipped, failed, skipped, unmet_needs_in(folder))


def unmet_needs_in(folder: Path) -> set[str]:
    """Returns what the tests assumed of this machine in vain, such as a program that is not installed."""
    reasons = (skip.text or "" for report in folder.glob("TEST-*.xml") for skip in ElementTree.parse(report).iter("skipped"))
    return {need for reason in reasons for need in re.findall(r"Assumption failed: (.+)", reason)}


def show(result: Result) -> None:
    output = REPORTS / result.job.name / "output.txt"
    print(f"{'FAILED' if result.failed else 'ok':6} {result.seconds:4.0f} s {result.passed:6} tests  {result.job.name}", flush=True)
    if result.failed:
        print(output.read_text(encoding="utf-8", errors="replace")[-20_000:], f"All its output is in {output}\n", sep="\n", flush=True)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("module", nargs="?", help="run only this module's classes that use no tag")
    parser.add_argument("-D", dest="properties", action="append", default=[], metavar="NAME=VALUE", help="a property for the tests")
    parser.add_argument("--needs-programs", action="store_true", help="fail if a test is skipped because a program is not installed")
    parser.add_argument("--may-lack", action="append", default=[], metavar="PROGRAM", help="an exception to --needs-programs")
    flags = parser.parse_args()
    modules = [module for module in all_modules() if flags.module in (None, module.name)]
    jobs = [job for module in modules for job in jobs_of(module, quick_only=flags.module is not None)]
    # Real processes take longest, so they start first. The shards of a long class come next.
    jobs.sort(key=lambda job: (not job.starts_processes, not job.properties))

    cores = len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1
    lanes = Lanes(cores)
    shutil.rmtree(REPORTS, ignore_errors=True)
    properties = ["-D" + text for text in flags.properties]
    results = []
    with ThreadPoolExecutor(lanes.count) as pool:
        for future in as_completed([pool.submit(run, job, lanes, properties) for job in jobs]):
            results.append(future.result())
            show(results[-1])

    for result in results:
        for need in sorted(result.unmet_needs):
            print(f"Skipped in {result.job.name}: {need}")
    failed = sum(result.failed for result in results)
    if failed:
        print("Failed:", *(result.job.name for result in results if result.failed))
    print(f"{sum(result.passed for result in results)} passed, {failed} failed, {sum(result.skipped for result in results)} skipped")
    lacks_programs = any(need.endswith("is not installed") and not any(program in need for program in flags.may_lack)
                         for result in results for need in result.unmet_needs)
    return int(failed > 0 or (flags.needs_programs and lacks_programs))


if __name__ == "__main__":
    sys.exit(main())
