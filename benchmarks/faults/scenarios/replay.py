"""Kills a worker while a mix runs flat out, and compares the replay with the first run.

Both are in microseconds of a batch's time for each position, from the leader's counters.
A run with only a few hundred positions to replay says nothing; repeat it with a larger --count.
It fails if nothing was replayed, if a node stops, or if the mix's replies are not those of the serial run.
"""
import re
import shutil
import subprocess
import time
from contextlib import ExitStack
from pathlib import Path

from harness.cluster import Cluster, compiled, sized_like_cluster_up
from harness.host import BATON, HOME, run

WORKER_MEGABYTES = 3000


def application_of(mix):
    folder = Path(mix) if Path(mix, "gen.py").exists() else HOME / "benchmarks/mixes" / mix
    if not (folder / "app.txt").exists():
        return folder / "app"
    named = (folder / "app.txt").read_text().strip()
    return folder / named if "/" in named else HOME / "examples" / named / "src/main/java"


def measure(mix, flags, cleanup):
    def counters(node):
        text = cluster.ask(node, "/metrics", seconds=10)[1]
        return {name: float(value) for name, value in re.findall(r"^baton_(\w+)_total\S* (\S+)$", text, re.M)}

    requests = flags.dir / "requests.ndjson"
    run(BATON, "mix", mix, "--count", flags.count, "--requests", requests, "--generate-only", stdout=subprocess.DEVNULL)
    opening_count = sum(line.startswith('{"phase":0') for line in requests.open())
    cluster = Cluster(flags, cleanup, compiled(application_of(mix), flags.dir), flags.workers,
                      sized_like_cluster_up(flags.workers, WORKER_MEGABYTES), timeout_seconds=570)
    cluster.open()
    driver = subprocess.Popen(
        [BATON, "mix", mix, "--running", flags.dir, "--requests", requests, "--limit=570", "--out", flags.dir / "mix.json",
         *([f"--rate={flags.rate}"] if flags.rate else [])], stdout=subprocess.PIPE, text=True)
    try:
        workers = cluster.leader_first()
        leader, victim = workers[:2]
        readings = [counters(leader)]
        while sum(counters(node).get("submissions_answered", 0) for node in workers) < opening_count + 0.7 * flags.count:
            if driver.poll() is not None:
                cluster.fail(f"the mix ended before the kill: {driver.stdout.read()}")
                return False
            time.sleep(0.25)
            readings.append(counters(leader))
        victim.kill()
        deadline = time.monotonic() + cluster.timeout_seconds
        while leader.output.read_text().count("serving: in") < 2:
            if time.monotonic() > deadline or not leader.is_alive():
                cluster.fail("the leader does not serve after the kill")
                return False
            time.sleep(0.05)
        time.sleep(1.5)  # The counters are published about once a second.
        early, late, after = readings[-min(9, len(readings))], readings[-1], counters(leader)
        first = (late["run_nanos"] - early["run_nanos"]) / (late["positions_opened"] - early["positions_opened"])
        positions = after.get("positions_replayed", 0)
        again = after.get("replay_nanos", 0) / max(1, positions)
        print(f"{mix}: first run {first / 1000:.1f} us, replay {again / 1000:.1f} us, for {positions:,.0f} positions", flush=True)
        cluster.expect(positions > 0, "nothing was replayed")
        cluster.settle()
        report = driver.communicate()[0]
        cluster.expect(driver.returncode == 0, report)
        cluster.expect_none_stopped()
    finally:
        driver.terminate()
        driver.wait()
    if flags.notices:
        print(*sorted(line for node in workers for line in node.output.open()), sep="")
    return not cluster.problems


def main(flags):
    base = flags.dir
    for number, mix in enumerate(flags.mixes):
        flags.dir = base / str(number)
        flags.dir.mkdir()
        with ExitStack() as cleanup:
            if not measure(mix, flags, cleanup):
                return False
        shutil.rmtree(flags.dir)
    return True


def add_flags(parser):
    parser.add_argument("mixes", nargs="+")
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--count", type=int, default=600_000, help="requests; the kill comes after 70%% of them")
    parser.add_argument("--rate", type=int, help="requests a second; by default flat out")
    parser.add_argument("--notices", action="store_true", help="print what the workers wrote")
