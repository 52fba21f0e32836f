"""What another user of the host can do to a cluster that has no token and no certificate."""
import os
import shutil
import socket
import struct
import subprocess
from contextlib import suppress

from harness.host import HOME
from marks import NEEDS_KAFKA, known_issue, not_in_ci, promise
from rig import COUNTER, Site, app, background, begin, connect, send, wait, write
from toolchains import java_home

NOBODY = 65534
# Version 1 of Kafka's Metadata request, with no client's name, for all topics.
LIST_TOPICS = struct.pack(">ihhihi", 14, 3, 1, 0, -1, -1)


def topics_in(log: str, user: int) -> int:
    script = 'exec 3<>"/dev/tcp/${0/://}"; cat >&3; head -c "$(head -c 4 <&3 | od -An -tu4 --endian=big | xargs)" <&3'
    answer = subprocess.run(["bash", "-c", script, log], input=LIST_TOPICS, user=user, cwd="/", check=True,
                            stdout=subprocess.PIPE, timeout=60).stdout
    assert answer
    return answer.count(b"baton")


def test_another_user_of_the_host_cannot_use_the_log(control):
    site = Site(app("@Workflow public static void pay() {}"), workers=1).up()
    log = site.log.split(",")[0]
    assert topics_in(log, 0) > 0
    promise(control or topics_in(log, NOBODY) == 0, "the user nobody is given the log's topics")


def listen_as(user, address):
    """Linux takes a socket's owner from the file's."""
    listener = socket.socket()
    os.fchown(listener.fileno(), user, user)
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    listener.bind(address)
    listener.listen()
    return listener


def third_port(log):
    return "127.0.0.1", log.ports()[-1]


def status_of(log, user=0):
    with socket.socket() as connection:
        os.fchown(connection.fileno(), user, user)
        connection.connect(third_port(log))
        return connection.makefile("rb").read()


@known_issue("third-port")
@not_in_ci(NEEDS_KAFKA)
def test_a_log_node_tells_a_stranger_nothing(control):
    log = Site(app(COUNTER), workers=1).up().logs[0]
    assert log.address.encode() in status_of(log)
    promise(control or not status_of(log, NOBODY), "the user nobody is given the log's addresses and progress")


@not_in_ci(NEEDS_KAFKA)
def test_a_log_node_does_not_start_on_the_word_of_a_stranger(control):
    site = Site(app(COUNTER), workers=1).up()
    starter, *others = site.logs
    statuses = [status_of(log) for log in others]
    for node in *site.workers, *site.logs:
        node.kill()

    def repeat(listener, status):
        while True:
            with suppress(OSError), listener.accept()[0] as caller:
                caller.sendall(status)
    for log, status in zip(others, statuses):
        if not control:
            background(repeat, listen_as(NOBODY, third_port(log)), status)
    starter.wipe()
    starter.start()
    has_joined = (starter.data / "meta.properties").exists
    assert wait(lambda: has_joined() or "Waiting for the log node" in starter.since_start())
    promise(not has_joined(), "it joined the log that the user nobody told it of")


@known_issue("taken-port")
def test_a_worker_does_not_talk_to_a_stranger_at_the_logs_port(control):
    heard = []
    listener = listen_as(0 if control else NOBODY, ("127.0.0.1", 9070))
    background(lambda: heard.append(wait(lambda: listener.accept()[0].recv(100))))
    worker = begin("worker", "--name", "w", "--address", "127.0.0.1:8990", "--port", 8080, "--dir", "w", "--log", "127.0.0.1:9070")
    assert wait(lambda: heard or worker.poll() is not None)
    promise(any(heard) == control, "the worker takes the listener of the user nobody for its log")


@not_in_ci(NEEDS_KAFKA)
def test_a_worker_of_root_joins_the_cluster_of_an_ordinary_user(control):
    for folder in "bin", "target/lib":
        shutil.copytree(HOME / folder, "copy/" + folder)
    site = Site(app(COUNTER), workers=2)
    launcher = os.path.abspath(write("as-nobody", f"""#!/bin/sh
      JAVA_HOME={java_home()} exec setpriv --reuid={NOBODY} {os.getcwd()}/copy/bin/baton "$@"
    """))
    # The lower address calls, so the last worker is the one that must admit the other.
    for node in *site.logs, *site.workers[:2 if control else 1]:
        node.baton = launcher
    os.chmod(launcher, 0o755)
    subprocess.run(["chown", "-R", str(NOBODY), "."], check=True)
    last, url = site.workers.pop(), site.urls.pop()
    site.up()
    last.start()
    has_joined = wait(lambda: send(url, "/v1/call/Shop/next", [], "a", 3)[0] == 200, 90)
    assert last.is_alive(), last.last_words()
    promise(has_joined, "the last worker takes no calls")


@known_issue("open-page")
def test_a_page_that_changes_its_user_agent_cannot_read_a_reply(control):
    site = Site(app(COUNTER), "--open").up()
    site.call("Shop/next", id="known")
    connection = connect(site.url)
    connection.request("GET", "/v1/requests/known", headers={"Host": "page.example", "User-Agent": "Mozilla/5.0" if control else "page"})
    status = connection.getresponse().status
    assert status in (200, 403)
    promise(status == 403, "a page whose name now leads to the worker is given the reply")
