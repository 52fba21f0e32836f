"""Log nodes that lose power, disks or their peers."""
import random
import re
import shutil
import signal
import socket
import threading
import time
from pathlib import Path

from harness.network import connections, dropping, made_by
from harness.node import Node
from marks import NEEDS_KAFKA, known_issue, not_in_ci, promise
from rig import COUNTER, Client, Site, app, attempt, baton, settings, wait, write
from toolchains import slow_syncs

REFUSAL = r"^baton:|(WARN|ERROR) (LogNode|Worker|Witness)\S* - (?!Fenced|This node's)|gone back"


def counted_once(site):
    site.up().call("Shop/next")
    time.sleep(4)  # A snapshot is taken.
    return site


def kill_together(nodes):
    for node in nodes:
        node.send(signal.SIGKILL)
    for node in nodes:
        node.kill()


def save_log_disks(site):
    """They agree, since the cluster is idle."""
    for log in site.logs:
        log.save()


def lose_power(site, log_goes_back):
    kill_together(site.nodes)
    for log in site.logs if log_goes_back else []:
        log.restore()


def next_count(site, nodes, seconds):
    """Starts those nodes, again whenever one ends, until a call commits. None if none does in that time."""
    def count():
        site.start(nodes)
        reply = Client(*(node.url for node in nodes if node.url)).reply("Shop/next", id="probe", seconds=3)
        return reply and reply["result"]
    return wait(count, seconds)


@not_in_ci("the power must fail before the next snapshot")
def test_a_worker_does_not_serve_a_log_that_lacks_its_last_reply(control):
    site = counted_once(Site(app(COUNTER), workers=1))
    save_log_disks(site)
    time.sleep(2)
    site.call("Shop/next")
    lose_power(site, log_goes_back=not control)
    count = next_count(site, site.nodes, 120)
    assert count or (not control and site.lines(REFUSAL, site.nodes))
    promise(count in (None, 3), f"after two acknowledged counts, the next is {count}")


@not_in_ci(NEEDS_KAFKA)
def test_an_empty_worker_does_not_serve_a_log_that_has_gone_back_within_its_wait(control):
    """Once coldStartMillis have passed without a witness it does, which is a stated limit."""
    site = counted_once(Site(app(COUNTER), *settings(coldStartMillis=300_000), workers=2))
    empty, witness = site.workers
    save_log_disks(site)
    site.call("Shop/next")
    time.sleep(4)
    lose_power(site, log_goes_back=True)
    empty.wipe()
    count = next_count(site, [*site.logs, witness if control else empty], 90) or next_count(site, site.nodes, 30)
    assert count or site.lines(REFUSAL)
    promise(count in (None, 3), f"after two acknowledged counts, the next is {count}")


@not_in_ci(NEEDS_KAFKA)
def test_a_worker_refuses_an_old_disk_that_an_operator_trusts(control):
    """The two other disks are lost, so only the worker's can tell. Without that, it is a stated limit."""
    site = counted_once(Site(app(COUNTER), workers=1))
    trusted = site.logs[0]
    trusted.save()
    site.call("Shop/next")
    time.sleep(4)
    kill_together(site.nodes)
    if not control:
        trusted.restore()
    for node in site.logs[1:]:
        node.wipe()
    site.start(site.logs[1:])
    assert wait(lambda: len(site.lines("This folder is empty|Waiting for the log node", site.logs[1:])) >= 2)
    baton("trust-disk", "--dir", trusted.data)
    count = next_count(site, site.nodes, 120)
    assert count or (not control and site.lines(REFUSAL))
    promise(count in (None, 3), f"after two acknowledged counts, the next is {count}")


@not_in_ci("it waits a fixed time for an answer")
def test_the_log_starts_after_a_power_loss_that_leaves_garbage_on_two_disks(control):
    site = counted_once(Site(app(COUNTER), workers=1))
    lose_power(site, log_goes_back=False)
    for seed, log in enumerate(site.logs[:1 if control else 2]):
        with max(log.data.glob("baton-0/*.log")).open("ab") as file:
            file.write(random.Random(seed).randbytes(700))
    count = next_count(site, site.nodes, 120)
    assert count == 2 or (count is None and site.lines(REFUSAL, site.logs))
    promise(count, f"nothing is served: {site.lines(REFUSAL, site.logs)[-1:]}")


@not_in_ci("it waits a fixed time for an answer")
def test_two_log_nodes_serve_if_one_crashes_soon_after_the_third_fell_silent(control):
    site = counted_once(Site(app(COUNTER), workers=1))
    silent, restarted, _ = site.logs
    with dropping(connections([silent], site.others([silent])) + connections(site.others([silent]), [silent])):
        time.sleep(5)
        site.call("Shop/next")
        restarted.kill(signal.SIGTERM if control else signal.SIGKILL)
        count, waits = next_count(site, site.nodes, 90), re.findall("Waiting for the log node.*", restarted.since_start())
    assert count == 3 or (count is None and waits)
    promise(count, f"nothing is served: {waits[-1:]}")


@not_in_ci("it is a race")
def test_an_empty_log_node_joins_a_cluster_whose_controller_has_trimmed_its_log(control):
    site = Site(app(COUNTER), workers=1)
    aged = write("aged.properties", "metadata.log.max.snapshot.interval.ms=4000\nmetadata.log.segment.ms=3000\n"
                 "metadata.max.retention.ms=3000\n")  # By default the first trim takes days.
    for log in [] if control else site.logs:
        log.flags += ["--kafka-config", aged]
    counted_once(site).workers[0].kill()
    assert control or wait(lambda: not any((log.data / f"__cluster_metadata-0/{0:020}.log").exists() for log in site.logs))
    for _ in range(25):
        log = site.controller_first()[-1]
        log.kill()
        log.wipe()
        with slow_syncs(delay_millis=20):
            log.start()
        assert wait(lambda: not log.is_alive() or site.serves(log))
        promise(log.is_alive(), f"it ended by itself: {site.lines('^baton:|ERROR', [log])[-1:]}")


@not_in_ci("it waits a fixed time for an answer")
def test_four_log_nodes_have_a_way_back_from_two_lost_disks(control):
    site = Site(app(COUNTER), workers=1)
    if not control:
        home = site.folder / "log-3"
        site.logs.append(Node(home.name, "127.0.0.1:9092", "", home, home / "disk", java_options=site.logs[0].java_options))
        site.nodes, site.log = site.logs + site.workers, ",".join(log.address for log in site.logs)
        for node in site.nodes:
            node.logs = site.log
    lost, left = counted_once(site).logs[:2], site.logs[2:]
    kill_together(lost)
    for log in lost:
        log.wipe()
    for trusted in left[:1], left[-1:], left:
        for log in trusted:
            print(attempt("trust-disk", "--dir", log.data)[1])
        kill_together(trusted)
        if count := next_count(site, site.nodes, 60):
            break
    assert count in (None, 2)
    promise(count, "every stream has a whole copy, but `baton trust-disk` on either disk or both does not bring the log back")


def longest_pause(site, seconds):
    """Calls all that time, and returns the seconds that the slowest call took."""
    longest, end = 0, time.monotonic() + seconds
    while (sent := time.monotonic()) < end:
        site.reply("Shop/next", seconds=max(1, end - sent))
        longest = max(longest, time.monotonic() - sent)
        time.sleep(0.02)
    print(f"the longest pause was {longest:.1f} s")
    return longest


@not_in_ci("it waits a fixed time for an answer")
def test_the_log_serves_in_a_ring_of_cuts(control):
    """The first cut drops one replica from those in sync. The others leave the one that is then eligible without a controller."""
    site = counted_once(Site(app(COUNTER), workers=1))
    controller, second, third = site.controller_first()
    ring = connections([controller], [second]) + connections([second], [third]) + connections([third], [controller])
    with dropping(ring[:1]):
        longest_pause(site, 10)
    with dropping(ring[:1] if control else ring):
        longest_pause(site, 10)
        promise(longest_pause(site, 45) < 40, "nothing is served")
        promise(attempt("purge", "--url", site.url)[0], "some stream takes no appends")


def require_streams_to_stay_away(site, cuts):
    with dropping(cuts):
        longest_pause(site, 25)
        before = len(site.lines("whose leader nobody copied from", site.logs))
        assert before or not cuts
        longest_pause(site, 110)
        later = len(site.lines("whose leader nobody copied from", site.logs)) - before
    promise(not later, f"{later} streams went back to it, and stalled again")


@not_in_ci("it measures over two minutes")
def test_streams_do_not_return_to_a_log_node_that_its_peers_cannot_call(control):
    site = counted_once(Site(app(COUNTER), workers=1))
    deaf, *peers = site.logs
    require_streams_to_stay_away(site, connections(peers, [] if control else [deaf]))


@known_issue("deaf-controller")
@not_in_ci("it measures over two minutes")
def test_streams_do_not_return_to_a_controller_whose_broker_its_peers_cannot_call(control):
    site = counted_once(Site(app(COUNTER), workers=1))
    controller, *peers = site.controller_first()
    require_streams_to_stay_away(site, [f"{made_by(peer)} tcp dport {controller.ports()[0]}" for peer in peers if not control])


def answer_as_tls(port: int) -> None:
    """Sends the alert that a TLS server gives to a client in the clear, whose first bytes Kafka takes for a size."""
    with socket.create_server(("127.0.0.1", port)) as listener:
        callers = []
        while True:
            callers.append(listener.accept()[0])
            callers[-1].sendall(bytes.fromhex("15030300020250"))


@not_in_ci(NEEDS_KAFKA)
def test_moved_log_nodes_start_although_a_tls_server_has_their_old_ports(control):
    up = ["cluster", "up", app(COUNTER), "--workers", 1]
    baton(*up, "--dir", "cluster", "--port", 10_000)
    baton("cluster", "down", "--dir", "cluster")
    for node in Path("cluster").glob("*-?"):
        shutil.copytree(node, "copy" / Path(node.name))
    for port in [] if control else range(10_990, 10_999):
        threading.Thread(target=answer_as_tls, args=[port], daemon=True).start()
    moved = attempt(*up, "--dir", "copy", "--port", 4_000)
    is_out_of_memory = any("OutOfMemoryError" in output.read_text() for output in Path("copy/output").glob("log-*"))
    attempt("cluster", "down", "--dir", "copy")
    assert is_out_of_memory or moved[0]
    promise(not is_out_of_memory, "the log nodes ran out of memory")
