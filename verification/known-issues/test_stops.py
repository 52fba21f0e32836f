"""Workers that are told to stop, and the processes of `--processes`."""
import os
import re
import signal
import threading
import time
from contextlib import suppress
from pathlib import Path

from marks import NEEDS_KAFKA, known_issue, not_in_ci, promise
from rig import COUNTER, Client, Site, app, attempt, background, baton, entry, send, wait

JOBS = """
  static class Job extends Entity implements Timed {
    long slices;
    Job(String key, int delayMillis) { super(key); wakeAt(Request.time().plusMillis(delayMillis)); }
    public void wake() { slices++; wakeAt(Request.time()); }
  }
  @Workflow public static void begin(String key, int delayMillis) { new Job(key, delayMillis); }"""
NOTES = """
  static class Note extends Entity { String text; Note(String key) { super(key); text = key.repeat(50); } }
  @Workflow public static void write(int from, int to) { for (int n = from; n < to; n++) new Note("n" + n); }
  @Workflow(readOnly = true) public static int read(int from, int to) {
    int length = 0;
    for (int n = from; n < to; n++) length += Entity.get(Note.class, "n" + n).text.length();
    return length;
  }"""


def is_ready(worker):
    return send(worker.url, "/readyz", seconds=3)[0] == 200


def is_resting(worker):
    return "resting" in send(worker.url, "/readyz", seconds=3)[1]


def two_workers(body, *flags):
    site = Site(app(body), *flags, workers=2).up()
    site.await_standbys()
    return site


@known_issue("last-worker")
@not_in_ci("no tick may be free of wakes")
def test_the_last_worker_ends_while_timers_keep_waking(control):
    site = two_workers(JOBS, "--drain-seconds", 1)
    assert site.batch([entry("begin", f"j{number}", 3_600_000 if control else 0) for number in range(200)])
    time.sleep(5)
    first, last = site.workers
    first.send(signal.SIGTERM)
    assert wait(lambda: not first.is_alive())
    time.sleep(2)
    last.send(signal.SIGTERM)
    promise(wait(lambda: not last.is_alive(), 60), "the last worker still runs 60 s after SIGTERM")


@known_issue("restart-beside-a-rest")
@not_in_ci("a rest depends on timing")
def test_a_worker_stays_ready_if_a_stop_waits_for_a_good_status(control):
    site = two_workers(COUNTER)
    other, slow = site.leader_first()
    assert wait(lambda: is_ready(slow) and is_ready(other))
    deadline = time.monotonic() + 60
    while not control and not is_resting(slow):
        assert time.monotonic() < deadline, "the worker did not rest"
        slow.pause()
        time.sleep(0.12)
        slow.resume()
        time.sleep(0.28)
    assert wait(lambda: attempt("status", "--url", other.url, "--url", slow.url)[0])
    assert is_ready(other)
    other.send(signal.SIGTERM)
    assert wait(lambda: not is_ready(other))
    promise(wait(lambda: is_ready(slow), 3), "`baton status` found no problem, and no worker is ready during the drain")


@known_issue("skipped-drain")
@not_in_ci("it is a race")
def test_a_leader_drains_if_it_is_stopped_as_a_generation_begins(control):
    site = Site(app(COUNTER), workers=3).up()
    site.await_standbys()
    leader, _, joiner = site.leader_first()
    joiner.kill(signal.SIGTERM)
    assert wait(lambda: send(leader.url, "/startupz")[0] == 200)
    claims = leader.since_start().count("claim won")
    background(wait, lambda: is_ready(leader) and False)  # A worker drains only for a balancer that asks.
    joiner.start()
    assert wait(lambda: leader.since_start().count("claim won") > claims, pause_seconds=0.002)
    for log in site.logs:  # The moment lasts for one append.
        log.pause()
        threading.Timer(0.3, log.resume).start()
    time.sleep(3 if control else 0.1)
    leader.send(signal.SIGTERM)
    time.sleep(3)
    promise(Client(leader.url).reply("Shop/next", seconds=3), "it refuses calls 3 s into a drain of 10 s")


class Machine:
    """One `baton worker --processes 2`."""

    def __init__(self, body):
        self.site = Site(app(body), "--processes", 2, "--drain-seconds", 1, workers=1).up()
        self.supervisor, = self.site.workers
        self.urls = [f"http://127.0.0.1:{self.site.port + number}" for number in range(2)]
        assert wait(self.is_whole)

    def is_whole(self):
        return all(send(url, "/startupz", seconds=3)[0] == 200 for url in self.urls)

    def pid_of(self, number):
        for folder in Path("/proc").glob("[0-9]*"):
            with suppress(OSError):
                if re.search(rf"--process-number={number}\b", (folder / "cmdline").read_text()):
                    return int(folder.name)
        return None


@known_issue("process-returns")
@not_in_ci(NEEDS_KAFKA)
def test_a_process_that_has_left_does_not_start_again(control):
    machine = Machine(COUNTER)
    assert (pid := machine.pid_of(1))
    if control:
        baton("leave", "--url", machine.urls[1])
    else:
        os.kill(pid, signal.SIGTERM)
    assert wait(lambda: machine.pid_of(1) != pid)
    promise(not wait(lambda: machine.pid_of(1), 15), "the process that left has started again")


@known_issue("two-early-failures")
@not_in_ci("both failures must come within 30 s of the start")
def test_the_second_process_to_fail_starts_again_like_the_first(control):
    machine = Machine(NOTES)
    site, supervisor = machine.site, machine.supervisor
    for first in range(0, 600, 100):
        site.call("Shop/write", first, first + 100)
    supervisor.kill(signal.SIGTERM)
    supervisor.start()
    began = time.monotonic()
    assert wait(machine.is_whole)

    def damage(number, folder):
        pid = machine.pid_of(number)
        with open(folder / "store/0.entries", "r+b") as entries:
            for offset in range(100, 400_000, 37):
                os.pwrite(entries.fileno(), b"U", offset)
        background(lambda: site.reply("Shop/read", 300 * number, 300 * number + 300))
        assert wait(lambda: machine.pid_of(number) != pid, 30), "the damage did not stop the process"

    damage(1, supervisor.data / "baton-process-1")
    assert wait(machine.is_whole)
    time.sleep(35 if control else 0)
    damage(0, supervisor.data)
    assert control or time.monotonic() - began < 30, "this machine is too slow"
    assert wait(lambda: not supervisor.is_alive() or machine.is_whole())
    promise(supervisor.is_alive(), supervisor.last_words())
