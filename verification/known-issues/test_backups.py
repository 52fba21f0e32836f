"""Restores."""
import json
import re
import signal

from marks import NEEDS_KAFKA, not_in_ci, promise
from rig import COUNTER, Site, app, attempt, baton, begin, wait


def back_up_one_count():
    site = Site(app(COUNTER)).up()
    site.call("Shop/next")
    baton("backup", "--log", site.log, "-o", "backup")
    site.workers[0].kill()
    return site


def test_dev_serves_what_was_restored_into_a_folder_named_log(control):
    site = back_up_one_count()
    dev = site.workers[0]
    dev.data = dev.disk / ("logs" if control else "log")
    restored, output = attempt("restore", "backup", "--log", dev.data)
    assert restored or (not control and str(dev.data) in output), output
    promise(not restored or site.up().call("Shop/next") == 2, "dev serves an empty cluster from the restored folder")


@not_in_ci("it is a race")
def test_the_feed_from_a_restores_mark_has_every_new_request(control):
    back_up_one_count()
    site = Site(app(COUNTER), workers=1)
    site.start(site.logs if control else site.nodes)
    assert control or wait(lambda: site.lines("the log is empty"))
    restore, output = begin("restore", "backup", "--log", site.log), ""
    if not control:
        while not re.search(r"(?m)^\d+$", output):  # It prints the position before it looks for the mark.
            assert (line := restore.stdout.readline()), output
            output += line
        restore.send_signal(signal.SIGSTOP)
        site.call("Shop/next", id="sale")
        site.get("/v1/admin/entities/Counter")  # Returns after a snapshot.
        restore.send_signal(signal.SIGCONT)
    output += restore.stdout.read()
    assert restore.wait() == 0, output
    site.start(site.workers)
    site.call("Shop/next", id="sale")
    mark = re.search(r"--after (\S+)", output)[1]
    feed = baton("feed", "--url", site.url, "--after", mark, "--until", site.reply("Shop/next")["position"])
    ids = [json.loads(line).get("id") for line in feed.splitlines() if line.startswith("{")]
    promise("sale" in ids, f"the feed from {mark} lacks the first new request")


@not_in_ci(NEEDS_KAFKA)
def test_undoing_the_last_deploy_keeps_the_one_before(control):
    first, second, third = (app("@Workflow public static int version() { return %d; }" % number) for number in (1, 2, 3))
    site = Site(first, workers=1).up()
    site.call("Shop/version")
    assert site.deploy(second)
    if control:
        site.call("Shop/version")
    assert site.deploy(third) and site.call("Shop/version") == 3
    _, position = re.findall(r"deploy after position (\d+)", baton("backup", "--log", site.log, "-o", "backup"))
    site.restore_into_new_topic("backup", "--to-position", position)
    version = site.call("Shop/version")
    promise(version == 2, f"undoing version 3 gives version {version}")


@not_in_ci(NEEDS_KAFKA)
def test_delete_topic_spares_a_topic_that_the_new_one_was_not_restored_from(control):
    site = Site(app(COUNTER), workers=1).up()
    worker, = site.workers
    site.call("Shop/next")
    baton("backup", "--log", site.log, "-o", "backup")
    worker.kill(signal.SIGTERM)
    flags = worker.flags
    for topic in "live", "audit":
        baton("restore", "backup", "--log", site.log, "--topic", topic)
        worker.wipe()
        worker.flags = [*flags, "--topic", topic]
        worker.start()
        assert site.call("Shop/next") == 2
        worker.kill(signal.SIGTERM)
    deleted, output = attempt("delete-topic", "baton" if control else "live", "--log", site.log, "--topic", "audit", "--discard")
    assert deleted or not control, output
    promise(attempt("export", "--log", site.log, "--topic", "live", "-o", "export")[0], output)
