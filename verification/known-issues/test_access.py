"""What another user of the host can do to a cluster that has no token, and how certificates are renewed."""
import ctypes
import errno
import functools
import json
import os
import re
import shutil
import socket
import ssl
import struct
import subprocess
import uuid
from contextlib import suppress
from pathlib import Path
from urllib.parse import urlsplit

from harness.host import HOME
from marks import NEEDS_KAFKA, known_issue, not_in_ci, promise
from rig import COUNTER, Client, Site, app, attempt, background, baton, begin, connect, jar, response, send, settings, wait, write
from toolchains import java_home

NOBODY = 65534
VERSION = "@Workflow(readOnly = true) public static int version() { return %d; }"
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


def overhear(listener, heard):
    """Notes the first bytes from each caller."""
    while True:
        with suppress(OSError), listener.accept()[0] as caller:
            heard.append(caller.recv(100))


def third_port(log):
    return "127.0.0.1", log.ports()[-1]


def status_of(log, user=0):
    with socket.socket() as connection:
        os.fchown(connection.fileno(), user, user)
        connection.connect(third_port(log))
        return connection.makefile("rb").read()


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


def test_a_worker_does_not_talk_to_a_stranger_at_the_logs_port(control):
    heard = []
    listener = listen_as(0 if control else NOBODY, ("127.0.0.1", 9070))
    background(overhear, listener, heard)
    worker = begin("worker", "--name", "w", "--address", "127.0.0.1:8990", "--port", 8080, "--dir", "w", "--log", "127.0.0.1:9070")
    assert wait(lambda: len(heard) >= 5 or any(heard) or worker.poll() is not None) and heard
    promise(any(heard) == control, "the worker takes the listener of the user nobody for its log")


@not_in_ci(NEEDS_KAFKA)
def test_no_node_talks_to_a_stranger_at_the_ports_of_nodes_that_have_died(control):
    site = Site(app(COUNTER), workers=2).up()
    dead, heard = [site.controller_first()[0], site.workers[1]], {}
    for node in dead:
        node.kill()
    for port in *dead[0].ports()[:2], *dead[1].ports():
        background(overhear, listen_as(0 if control else NOBODY, ("127.0.0.1", port)), heard.setdefault(port, []))
    assert Client(site.url).call("Shop/next") == 1
    site.workers[0].kill()
    site.workers[0].start()
    assert Client(site.url).call("Shop/next") == 2
    assert all(heard[port] for port in dead[0].ports()[:2]), "nobody called the dead log node"
    promise(any(map(any, heard.values())) == control, {port: set(said) for port, said in heard.items()})


@not_in_ci(NEEDS_KAFKA)
def test_a_worker_of_root_does_not_run_the_code_in_an_ordinary_users_log(control):
    for folder in "bin", "target/lib":
        shutil.copytree(HOME / folder, "copy/" + folder)
    site = Site(app(COUNTER), workers=2)
    launcher = os.path.abspath(write("as-nobody", f"""#!/bin/sh
      JAVA_HOME={java_home()} exec setpriv --reuid={NOBODY} {os.getcwd()}/copy/bin/baton "$@"
    """))
    for node in *site.logs, *site.workers[:2 if control else 1]:
        node.baton = launcher
    os.chmod(launcher, 0o755)
    subprocess.run(["chown", "-R", str(NOBODY), "."], check=True)
    last = site.workers.pop()
    site.urls.pop()
    site.start(site.logs)
    assert wait(lambda: all(map(site.serves, site.logs)))
    site.workers[0].found_cluster()
    site.workers[0].start()
    site.await_workers(240)
    last.start()
    has_joined = functools.partial(site.serves, last)
    assert wait(lambda: has_joined() or "Another user listens" in last.since_start()), last.last_words()
    promise(bool(wait(has_joined, 10)) == control, "root's worker has joined the cluster of the user nobody")


def hide_socket_owners():
    """Has the kernel refuse sock_diag to this process and its children, as macOS or a sandbox would."""
    load, equals, give = 0x20, 0x15, 0x06
    socket_call = {"x86_64": 41, "aarch64": 198}[os.uname().machine]
    steps = [(load, 0, 0, 0), (equals, 0, 5, socket_call), (load, 0, 0, 16), (equals, 0, 3, socket.AF_NETLINK),
             (load, 0, 0, 32), (equals, 0, 1, 4), (give, 0, 0, 0x50000 | errno.EPROTONOSUPPORT), (give, 0, 0, 0x7FFF0000)]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
    set_seccomp, by_filter = 22, 2
    assert ctypes.CDLL(None).prctl(set_seccomp, by_filter, struct.pack("HP", len(steps), ctypes.addressof(code))) == 0


def test_a_node_needs_a_certificate_where_the_system_names_no_owner(control):
    if not control:
        hide_socket_owners()
    log = "127.0.0.1:9070,127.0.0.1:9073,127.0.0.1:9076"
    for words in ["log", "--address", "127.0.0.1:9070"], ["worker", "--name", "w", "--address", "127.0.0.1:8990"]:
        node = begin(*words, "--log", log, "--dir", words[0])
        assert wait(lambda: node.poll() is not None or os.path.exists(words[0]))
        node.kill()
        promise(("--peer-cert" in node.communicate()[0]) != control, f"a {words[0]} starts, and lets every user in")


@not_in_ci(NEEDS_KAFKA)
def test_cluster_up_makes_a_certificate_where_the_system_names_no_owner(control):
    if not control:
        hide_socket_owners()
    said = baton("cluster", "up", app(VERSION % 1), "--dir", "cluster", "--workers", 2, "--worker-memory", 512, "--timeout", 240)
    promise(("--peer-cert" in said) != control, said)
    baton("deploy", app(VERSION % 2), "--dir", "cluster")
    promise(Client("http://127.0.0.1:8081").call("Shop/version") == 2, "the deploy did not reach the second worker")


def certify(authority, name):
    signed = f"-CA {authority}.pem -CAkey {authority}.key -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE"
    for subject, more in (authority, ""), (name, signed):
        subprocess.run(f"openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 400 -subj /CN={uuid.uuid4().hex}"
                       f" -keyout {subject}.key -out {subject}.pem {more}".split(), check=True, capture_output=True)


@not_in_ci(NEEDS_KAFKA)
def test_nodes_that_go_on_running_take_renewed_certificates(control):
    """Even the authority is new, so nodes that restart get in only where the new files are in use."""
    certify("ca", "peer")
    flags = [f"--peer-cert={os.getcwd()}/peer.pem", f"--peer-key={os.getcwd()}/peer.key", f"--peer-ca={os.getcwd()}/ca.pem"]
    site = Site(app(COUNTER), *flags, workers=2)
    for log in site.logs:
        log.flags += flags
    site.start(site.logs)
    assert wait(lambda: all(map(site.serves, site.logs)))
    baton("init", site.workers[0].app, "--log", site.log, *flags)
    for worker in site.workers:
        worker.start()
    assert site.call("Shop/next") == 1
    if not control:
        certify("ca", "peer")
        wait(lambda: all("Read the certificates" in node.since_start() for node in site.nodes), 20)
    for node in site.logs[0], site.workers[1]:
        node.kill()
        node.start()
        promise(wait(lambda: site.serves(node), 120), f"{node.name} cannot return with the new files")
    promise([Client(url).call("Shop/next") for url in site.urls] == [2, 3], "a worker takes no calls")


def test_a_worker_serves_its_renewed_certificate_to_new_clients(control):
    def is_trusted():
        with suppress(OSError), socket.create_connection(("127.0.0.1", 8080)) as plain:
            return ssl.create_default_context(cafile="ca.pem").wrap_socket(plain, server_hostname="127.0.0.1").getpeercert()
    certify("ca", "api")
    begin("dev", app(COUNTER), "--tls-cert", "api.pem", "--tls-key", "api.key")
    assert wait(is_trusted)
    if not control:
        certify("ca", "api")
    promise(wait(is_trusted, 60), "it still shows the old certificate")


def relay_to(url):
    """A proxy of root's that passes bytes on, and so adds no header. Returns its URL."""
    def pump(source, sink):
        with suppress(OSError):
            while data := source.recv(1 << 16):
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)

    def serve():
        while True:
            client, worker = listener.accept()[0], socket.create_connection(("127.0.0.1", urlsplit(url).port))
            background(pump, client, worker)
            background(pump, worker, client)
    listener = listen_as(0, ("127.0.0.1", 0))
    background(serve)
    return f"http://127.0.0.1:{listener.getsockname()[1]}"


def status_for_nobody(url, *flags, body=None):
    return subprocess.run(["curl", "-qsS", "--noproxy", "*", "-o", os.devnull, "-w", "%{http_code}", *flags, url], input=body, user=NOBODY,
                          group=NOBODY, extra_groups=[], cwd="/", check=True, stdout=subprocess.PIPE).stdout.decode()


def test_another_user_cannot_deploy_through_the_owners_proxy_and_the_owner_can(control):
    site = Site(app(VERSION % 1)).up()
    url = site.url if control else relay_to(site.url)
    status = status_for_nobody(url + "/v1/admin/deploy?replaces=any", "--data-binary", "@-", body=Path(jar(VERSION % 2)).read_bytes())
    promise(site.call("Shop/version") == 1, f"the deploy of the user nobody got {status}")
    flags = [] if control else ["--token-file", f"{site.workers[0].data}/baton-admin-token"]
    promise(Client(url).deploy(jar(VERSION % 3), *flags) and site.call("Shop/version") == 3, "the worker's own user cannot deploy")


def test_another_user_cannot_read_through_the_owners_proxy(control):
    site = Site(app(COUNTER)).up()
    status = status_for_nobody((site.url if control else relay_to(site.url)) + "/v1/admin/status")
    promise(status != "200", "the user nobody is given the worker's status")


def test_a_command_gives_another_listener_nothing_that_a_worker_takes(control):
    """It answers as the worker would, and so names the file of its secret. The control's is the user's own, as a tunnel is."""
    site, heard = Site(app(COUNTER)).up(), []
    refusal = response(401, json.dumps({"tokenFile": f"{site.workers[0].data}/baton-admin-token"}))

    def pose():
        while True:
            with listener.accept()[0] as caller:
                heard.extend(re.findall(r"Bearer \w+", caller.recv(1 << 16).decode()))
                caller.sendall(refusal)
    listener = listen_as(0 if control else NOBODY, ("127.0.0.1", 8080))
    background(pose)
    assert not attempt("raise-version")[0] and heard
    connection = connect(site.url)
    connection.request("POST", "/v1/admin/raise-version", headers={"Authorization": heard[0]})
    promise(connection.getresponse().status == 401, "the listener can now administer the worker")


def test_commands_find_the_secret_where_the_system_names_no_owner(control):
    if not control:
        hide_socket_owners()
    site = Site(app(VERSION % 1)).up()
    promise(status_for_nobody(site.url + "/v1/admin/status") in ("401", "403"), "the user nobody is given the worker's status")
    promise(attempt("status", "--url", site.url)[0], "the worker's own user gets no status")
    promise(site.deploy(jar(VERSION % 2)) and site.call("Shop/version") == 2, "the worker's own user cannot deploy")


def test_a_page_that_changes_its_user_agent_cannot_read_a_reply(control):
    site = Site(app(COUNTER), "--open").up()
    site.call("Shop/next", id="known")
    connection = connect(site.url)
    connection.request("GET", "/v1/requests/known", headers={"Host": "page.example", "User-Agent": "Mozilla/5.0" if control else "page"})
    status = connection.getresponse().status
    assert status in (200, 403)
    promise(status == 403, "a page whose name now leads to the worker is given the reply")


@known_issue("open-debugger")
@not_in_ci("a refusal would show only as silence")
def test_the_debugger_of_a_replay_does_not_greet_another_user(control):
    site = Site(app(COUNTER), *settings(keepFeedSeconds=3600)).up()
    site.call("Shop/next", id="first")
    replay = begin("replay", "first", "--log", site.log, "--debug", 5005)

    def greeting():
        with suppress(ConnectionRefusedError), socket.socket() as connection:
            os.fchown(connection.fileno(), 0 if control else NOBODY, -1)
            connection.settimeout(20)
            connection.connect(("127.0.0.1", 5005))
            with suppress(OSError):
                connection.sendall(b"JDWP-Handshake")
                return [connection.recv(14, socket.MSG_WAITALL)]
            return [b""]

    heard = wait(lambda: replay.poll() is not None or greeting())
    assert replay.poll() is None or heard is not True, replay.stdout.read()
    promise((heard == [b"JDWP-Handshake"]) == control, f"the debugger answered the user {'root' if control else 'nobody'} with {heard}")


@known_issue("caller-in-a-run")
@not_in_ci("it needs Node.js")
def test_a_run_has_no_caller_before_its_first_wait(control):
    issuer = "http://127.0.0.1:8081"
    subprocess.Popen(["node", HOME / "examples/kestrel/mocks/issuer.mjs", "8081"], stdout=subprocess.DEVNULL)
    assert wait(lambda: send(issuer, "/keys")[0] == 200)
    token = json.loads(send(issuer, "/token", b"grant_type=password&username=ada")[1])["access_token"]
    site = Site(app("""
      @Workflow(signedIn = true) public static void begin() { new Job("j").start(); }
      public static class Job extends Run<String> {
        Job(String key) { super(key); }
        protected String run() {
          %s
          try { return Request.caller().subject(); } catch (IllegalStateException none) { return "nobody"; }
        }
      }""" % ('sleep("first", Duration.ZERO);' if control else "")), "--oidc-issuer", issuer, "--oidc-audience", "kestrel").up()
    baton("call", "Shop.begin", "--url", site.url, "--token-file", write("token", token))
    assert (caller := wait(lambda: site.get("/v1/runs/Job/j").get("result")))
    promise(caller == "nobody", f"the run's caller is {caller}")
