"""Kills a worker while a mix runs flat out, and compares the replay with the first run.

Both are in elapsed microseconds for each position, by the leader's counters. So with --rate the first only reflects that rate.
A run with only a few hundred positions to replay says nothing; repeat it with a larger --count.
A kill just after a snapshot would leave nothing to replay. So the one snapshot is cut by count, halfway, and the kill comes well away from it.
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


def snapshots_only_every(positions):
    """The leader cuts one once half of maxUnsnapshotted is in none. The other two reasons for a cut are put out of reach."""
    return [f"--set=maxUnsnapshotted={2 * positions}", f"--set=snapshotMillis={2**31 - 1}", f"--set=maxUncutBytes={2**30}"]


def measure(mix, flags, cleanup):
    def counters(node):
        text = cluster.ask(node, "/metrics", seconds=10)[1]
        return {name: float(value) for name, value in re.findall(r"^baton_(\w+)_total\S* (\S+)$", text, re.M)}

    def is_between_cuts(node):
        """A snapshot that is still under way shows as a whole period. The margins are for the batches in flight."""
        gauges = dict(re.findall(r"^baton_(position|snapshot_position) (\S+)$", cluster.ask(node, "/metrics", seconds=10)[1], re.M))
        return gauges and 1 / 4 <= (float(gauges["position"]) - float(gauges["snapshot_position"])) / period % 1 <= 7 / 8

    requests = flags.dir / "requests.ndjson"
    run(BATON, "mix", mix, "--count", flags.count, "--requests", requests, "--generate-only", stdout=subprocess.DEVNULL)
    opening_count = sum(line.startswith('{"phase":0') for line in requests.open())
    period = (opening_count + flags.count) // 2
    cluster = Cluster(flags, cleanup, compiled(application_of(mix), flags.dir), flags.workers,
                      sized_like_cluster_up(flags.workers, WORKER_MEGABYTES), worker_flags=snapshots_only_every(period),
                      timeout_seconds=570)
    cluster.open()
    driver = subprocess.Popen(
        [BATON, "mix", mix, "--running", flags.dir, "--requests", requests, "--limit=570", "--out", flags.dir / "mix.json",
         *([f"--rate={flags.rate}"] if flags.rate else [])], stdout=subprocess.PIPE, text=True)
    try:
        workers = cluster.leader_first()
        leader, victim = workers[:2]
        readings = [(time.monotonic_ns(), counters(leader))]
        while (sum(counters(node).get("submissions_answered", 0) for node in workers) < opening_count + 0.7 * flags.count
               or not is_between_cuts(leader)):
            if driver.poll() is not None:
                cluster.fail(f"the mix ended before the kill: {driver.stdout.read()}")
                return False
            time.sleep(0.25)
            readings.append((time.monotonic_ns(), counters(leader)))
        served_count = leader.output.read_text().count("serving: in")
        victim.kill()
        deadline = time.monotonic() + cluster.timeout_seconds
        while leader.output.read_text().count("serving: in") == served_count:
            if time.monotonic() > deadline or not leader.is_alive():
                cluster.fail("the leader does not serve after the kill")
                return False
            time.sleep(0.05)
        time.sleep(1.5)  # The counters are published about once a second.
        (early_nanos, early), (late_nanos, late), after = readings[-min(9, len(readings))], readings[-1], counters(leader)
        first = (late_nanos - early_nanos) / (late["positions_opened"] - early.get("positions_opened", 0))
        positions = after.get("positions_replayed", 0) - late.get("positions_replayed", 0)
        again = (after.get("replay_nanos", 0) - late.get("replay_nanos", 0)) / max(1, positions)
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
