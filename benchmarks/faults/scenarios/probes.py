"""Tries what the documents say of tokens, TLS, HTTP, the Java client, deploys and backups."""
import json
import shutil
import socket
import ssl
import subprocess
import time
from contextlib import ExitStack

from arcade.application import HERE, JDK, Arcade
from harness.cluster import Cluster, sized_by_heap
from harness.host import BATON, HOME
from harness.node import Node

ROUTES = {"/healthz": None, "/readyz": None, "/console": None, "/v1/openapi.json": "either",
          "/v1/requests/open": "either", "/metrics": "admin", "/v1/admin/status": "admin",
          "/v1/admin/application": "admin", "/v1/admin/entities/Machine/m0": "admin", "POST /v1/admin/deploy": "admin",
          "POST /v1/admin/leave": "admin", "POST /v1/batch": "call", "POST /v1/call/Machine/m0/audit": "call"}
DISGUISES = ["//metrics", "/%6detrics", "/metrics/", "/metrics?x", "/healthz/../metrics",
             "/console/../v1/admin/status", "/v1/%61dmin/status", "/v1/requests/../admin/status",
             "/v1/requests/..%2Fadmin%2Fstatus", "/v1//admin/status"]


class Probes:
    def __init__(self, cluster, folder):
        self.cluster, self.folder, self.worker, self.count = cluster, folder, cluster.workers[0], 0
        self.secrets = cluster.kit / "secrets"

    def expect(self, claim, holds, seen=""):
        self.count += 1
        if not holds:
            self.cluster.fail(f"{claim}: {str(seen)[:400]}")

    def call(self, path, body, id=None, worker=None):
        status, text = self.cluster.ask(worker or self.worker, "/v1/" + path, self.cluster.token("call"),
                                        body and body.encode(), {"Idempotency-Key": id} if id else {}, seconds=40)
        return status, json.loads(text) if status else text

    def expect_status(self, claim, status, *call):
        seen = self.call(*call)
        self.expect(claim, seen[0] == status, seen)
        return seen[1]

    def tokens(self):
        call, admin = self.cluster.token("call"), self.cluster.token("admin")
        for route, kind in ROUTES.items():
            for token, has in (None, None), (call[:-1], None), (admin + "0", None), (call, "call"), (admin, "admin"):
                if not (route.startswith("POST /v1/admin") and has == "admin"):
                    wanted = 200 if kind in (None, has) or kind == "either" and has else 403 if has else 401
                    seen = self.cluster.ask(self.worker, route.split()[-1], token, b"[]" if " " in route else None)
                    self.expect(f"{route} with the {has} token", seen[0] == wanted, seen)
        for path in DISGUISES:
            for token in None, call:
                seen = self.cluster.ask(self.worker, path, token)
                self.expect(path, seen[0] in (400, 401, 403, 404), seen)
        found = subprocess.run(["grep", "-rlF", "-e", call, "-e", admin, *(node.data for node in self.cluster.nodes),
                                *(node.output for node in self.cluster.nodes)], capture_output=True).stdout
        self.expect("no token is logged or stored", not found, found)

    def lets_in(self, port, certificate):
        context = ssl.create_default_context(cafile=self.secrets / "peer-ca.pem")
        if certificate:
            context.load_cert_chain(self.secrets / f"{certificate}.pem", self.secrets / f"{certificate}.key")
        connection = socket.create_connection(("127.0.0.1", port), 1)
        try:
            with context.wrap_socket(connection, server_hostname="127.0.0.1") as peer:
                return bool(peer.recv(1))
        except OSError as trouble:
            return isinstance(trouble, TimeoutError)

    def tls(self):
        for port in self.worker.ports():
            for certificate in None, "kafka", "api", "peer":
                self.expect(f"port {port} with certificate {certificate}",
                            self.lets_in(port, certificate) == (certificate == "peer"))
        with socket.create_connection(("127.0.0.1", self.cluster.port), 2) as plain:
            plain.sendall(b"GET /healthz HTTP/1.1\r\nHost: a\r\n\r\n")
            self.expect("no plain HTTP beside HTTPS", b" 200 " not in plain.recv(100))
        for host, authority, status in ("127.0.0.1", "ca", 0), ("127.0.0.1", "peer-ca", 1), ("127.0.0.2", "ca", 1):
            seen = subprocess.run([BATON, "call", "Machine/m0.audit", "--url", f"https://{host}:{self.cluster.port}",
                                   "--timeout=3", "--ca", self.secrets / f"{authority}.pem",
                                   "--token-file", self.secrets / "call.tokens"], capture_output=True)
            self.expect(f"baton call at {host} trusting {authority}", seen.returncode == status, seen.stderr)

    def http(self):
        play, other = "call/Arcade/play", self.cluster.workers[1]
        self.call("call/Arcade/join", '["p", 100]')
        for body, status in (('["p", 0, "m0"]', 400), ('["p", 0, "m0", 1.5]', 400), ('["p", 0, "m0", 4294967297]', 400),
                             ('["p", 0, "m0", 1] x', 400), ("[" * 300 + "]" * 300, 400),
                             (f'["{"p" * 2**20}", 0, "m0", 1]', 413)):
            self.expect_status(body[:30], status, play, body, "free")
        self.expect_status("an unknown workflow", 404, "call/Arcade/none", "[]", "free")
        self.expect_status("only workflows are reachable", 404, "call/Machine/m0/serial", "[]", "free")
        self.expect_status("a rejected ID has no reply", 404, "requests/free", None)
        first = self.expect_status("and is still free", 200, play, '["p", 0, "m0", 10]', "free")
        by_name = '{"stake": 1e1, "machineKey": "\\u006d0", "cardIndex": 0.0, "playerKey": "p"}'
        again = self.call(play, by_name, "free", other)
        self.expect("a retry may be spelt differently", again == (200, first), again)
        for path, body in (play, '["p", 0, "m0", 11]'), ("call/Player/p/audit", "[]"):
            self.expect_status("a reused ID", 409, path, body, "free")
        for length, status in (128, 200), (129, 400):
            self.expect_status("the length of an ID", status, "call/Player/p/audit", "[]", "~" * length)
        entry = {"id": "twice", "class": "Arcade", "method": "play", "args": ["p", 0, "m0", 1]}
        entries = [entry, entry | {"id": "bad", "args": 1}, entry, entry | {"method": "open", "args": []}]
        replies = self.call("batch", json.dumps(entries))[1]
        self.expect("a bad entry is rejected alone", replies[1]["status"] == "rejected", replies)
        self.expect("an ID runs once in a batch",
                    replies[0] == replies[2] and ("position" in replies[0]) != ("position" in replies[3]), replies)
        self.expect_status("10,001 entries", 413, "batch", json.dumps([entry] * 10_001))
        self.expect_status("broken JSON", 400, "batch", json.dumps([entry | {"id": "broken"}])[:-1] + ", {")
        self.expect_status("rejects the whole batch", 404, "requests/broken", None)

    def java_client(self):
        seen = dict(line.split("\t") for line in subprocess.check_output(
            [JDK / "bin/java", "-cp", f"{self.cluster.kit}/client:{HOME}/target/lib/*", "Typed",
             self.secrets, self.worker.url], text=True).splitlines())
        starts = {"void": "null", "record": "Outcome[pull=Pull[", "retry": seen["record"],
                  "odd key": tuple("-123456789"), "unchecked": "java.lang.IllegalArgumentException: not {0=1, 1=4}",
                  "checked": "baton.client.Aborted", "missing": "baton.NotFound: Machine/none",
                  "limit": ("baton.client.Aborted", "baton.LimitExceeded"),
                  "reused": "baton.client.Rejected", "wrong token": "baton.client.Rejected",
                  "untrusted": "baton.client.InDoubt", "other authority": "baton.client.InDoubt"}
        for case, start in starts.items():
            self.expect(f"Java client, {case}", seen[case].startswith(start), seen[case])
        self.expect_status("nothing goes to a worker that is not trusted", 404, "requests/untrusted", None)
        self.expect_status("an odd ID can be looked up", 200, "requests/a%2Fb%20%3F%23%2541", None)

    def namesake(self):
        worker, port = self.worker, self.cluster.port
        twin = Node(worker.name, f"127.0.0.1:{port + 400}", worker.logs, self.folder / "twin", self.folder / "twin",
                    worker.app, worker.kit, java_options=worker.java_options, http_port=port + 50)
        twin.start()
        time.sleep(15)
        self.expect("a second worker of one name is not admitted",
                    not self.cluster.serves(twin) and self.cluster.serves(self.worker))
        twin.kill()

    def deploy(self, claim, is_allowed, field, value, *flags):
        """Deploys the arcade, with a class Memo that has that field."""
        app = shutil.copytree(HERE / "app", self.folder / "memo", dirs_exist_ok=True)
        (app / "Memo.java").write_text(f"""import baton.*; public class Memo extends Entity {{
            {field}; Memo(String key) {{ super(key); }}
            @Workflow public static void make(String key) {{ new Memo(key); }}
            @Workflow public String read() {{ return "" + {value}; }} }}""")
        seen = subprocess.run([BATON, "deploy", app, "--url", self.worker.url, "--ca",
                               self.secrets / "ca.pem", "--token-file", self.secrets / "admin.tokens", *flags],
                              capture_output=True, text=True)
        is_refused = "Memo" in seen.stderr and "error" not in seen.stderr
        self.expect(claim, seen.returncode == 0 if is_allowed else is_refused, seen.stdout + seen.stderr)

    def upgrades(self):
        def expect_memo(claim, text, key="old"):
            seen = self.call(f"call/Memo/{key}/read", "[]")
            self.expect(claim, seen[1].get("result") == text, seen)
        self.deploy("a new class", True, "int a = 5; long b = 6", "a")
        self.call("call/Memo/make", '["old"]')
        self.deploy("a removal that is not named", False, '@Renamed("a") int c', "c")
        self.deploy("a rename and a removal", True, '@Renamed("a") int c', "c", "--drop", "Memo.b")
        expect_memo("a renamed field keeps its value", "5")
        self.deploy("a new field", True, '@Renamed("a") int c; String d = "new"', "c + d")
        self.restart(lambda node: node.is_log or node.wipe())
        expect_memo("the deploy outlives the workers' disks, and a new field has its initial value", "5new")
        self.deploy("@Renamed has to stay", False, "int c; String d", "c")
        self.deploy("a removed field with another type", True, '@Renamed("a") int c; String b', "b", "--drop", "Memo.d")
        expect_memo("which does not have the removed value", "null")
        self.deploy("a second removal", True, '@Renamed("a") int c', "c", "--drop", "Memo.b")
        self.deploy("a removed field with its own type", True,
                    '@Renamed("a") int c; long b; @Workflow public void fill() { b = 8; }', "b")
        expect_memo("which starts at zero again", "0")
        self.call("call/Memo/make", '["young"]')
        self.call("call/Memo/young/fill", "[]")
        self.restart(lambda node: node.is_log or node.wipe())
        expect_memo("and stays so after a cold start", "0")
        expect_memo("but keeps what is stored in it afterwards", "8", "young")

    def backup(self):
        audit = self.call("call/Machine/m0/audit", "[]", "before")
        self.restart(lambda node: node.is_log and node.save())
        self.call("call/Machine/m0/rewire", "[9]", "after")
        self.restart(lambda node: node.restore() if node.is_log else node.wipe())
        self.expect("a backup has what came before it", self.call("requests/before", None) == audit)
        reused = self.call("call/Machine/m0/audit", "[]", "after")
        self.expect("and its state, and later IDs are free", reused[1].get("result") == audit[1]["result"], reused)

    def restart(self, meanwhile):
        for node in reversed(self.cluster.nodes):
            node.kill()
        for node in self.cluster.nodes:
            meanwhile(node)
        self.cluster.settle()


def probe(flags, cleanup):
    cluster = Cluster(flags, cleanup, workers=2, sizes=sized_by_heap("1g"), disks="own", **Arcade(flags).prepare())
    cluster.open()
    probes = Probes(cluster, flags.dir)
    probes.call("call/Arcade/open", "[]", "open")
    probes.call("call/Arcade/install", '["m0", 10]')
    for group in (probes.tls, probes.http, probes.java_client, probes.tokens, probes.namesake, probes.upgrades,
                  probes.backup):
        group()
    print(f"{probes.count} probes, {len(cluster.problems)} failed")
    return not cluster.problems


def main(flags):
    with ExitStack() as cleanup:
        return probe(flags, cleanup)


def add_flags(parser):
    pass
