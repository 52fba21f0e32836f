#!/usr/bin/env python3
"""A payment provider for Kestrel's Charge and Refund effects, which is slow, fails, and answers twice.

    examples/kestrel/payments/server.py --port 9000
    bin/baton dev examples/kestrel/src/main/java \\
        --effect Charge=http://127.0.0.1:9000/charge --effect Refund=http://127.0.0.1:9000/refund

A card whose token begins with "bad" is declined. GET /books lists the effects that came, each with its key.
The one thing that it does right is what every receiver must: it acts once for each Idempotency-Key.
"""
import argparse
import base64
import contextlib
import hmac
import json
import os
import pathlib
import random
import threading
import time
import urllib.parse
import urllib.request
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

SIGNATURE_LIFETIME_SECONDS = 300


class Books:
    def __init__(self):
        self.lock = threading.Lock()
        self.effects = {}
        self.payments = {}

    def record(self, key, event):
        """Returns the answer, which is the same for every delivery with one key."""
        with self.lock:
            entry = self.effects.setdefault(event["id"], {"event": event, "key": key, "deliveries": 0})
            entry["deliveries"] += 1
            if entry["event"] != event:
                entry["changed"] = True
            if event["type"] == "Charge" and "answer" not in entry:
                payment = {"ok": not event["data"]["card"].startswith("bad"), "ref": f"pay-{len(self.effects)}"}
                entry["answer"] = self.payments.setdefault(key, payment)
            return json.dumps(entry["answer"]).encode() if "answer" in entry else b""

    def to_json(self):
        with self.lock:
            return json.dumps(list(self.effects.values())).encode()


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def do_GET(self):
        self.respond(200, books.to_json())

    def do_POST(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        if not self.is_signed(body):
            return self.respond(401, b"bad signature")
        trouble = random.choice(["refuse", "slow", "drop", "nonsense", "twice"]) if random.random() < options.trouble else None
        if trouble == "refuse":
            return self.respond(503, b"try later")
        event = json.loads(body)
        answer = books.record(self.headers["Idempotency-Key"], event)
        if trouble == "slow":
            time.sleep(random.uniform(0, options.slow_seconds))
        elif trouble == "twice" and options.baton:
            answer_by_admin_route(event, answer)
        if trouble == "drop":  # The money has moved, but Baton does not hear of it and asks again.
            self.close_connection = True
        else:
            self.respond(200, b"<html>oops</html>" if trouble == "nonsense" else answer)

    def is_signed(self, body):
        if secret is None:
            return True
        timestamp = self.headers.get("webhook-timestamp", "0")
        signed = f"{self.headers.get('webhook-id')}.{timestamp}.".encode() + body
        wanted = "v1," + base64.b64encode(hmac.digest(secret, signed, "sha256")).decode()
        given = self.headers.get("webhook-signature", "").split()
        return abs(time.time() - int(timestamp)) < SIGNATURE_LIFETIME_SECONDS and any(hmac.compare_digest(wanted, each) for each in given)

    def respond(self, status, body):
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass


class Server(ThreadingHTTPServer):
    request_queue_size = 4096

    def handle_error(self, *_):
        pass  # Workers die in the middle of requests.


def answer_by_admin_route(event, answer):
    class_name, key = event["subject"].split("/", 1)
    with contextlib.suppress(OSError):
        url = f"{options.baton}/v1/admin/effects/{class_name}/{urllib.parse.quote(key, safe='')}/{event['id']}"
        headers = {"Content-Type": "application/json"}
        if token := pathlib.Path(options.token_file).read_text().strip() if options.token_file else os.environ.get("BATON_ADMIN_TOKEN"):
            headers["Authorization"] = f"Bearer {token}"
        urllib.request.urlopen(urllib.request.Request(url, answer, headers), timeout=5).close()


parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
parser.add_argument("--host", default="127.0.0.1", help="the address to listen on")
parser.add_argument("--port", type=int, default=9000)
parser.add_argument("--trouble", type=float, default=0.3, help="the share of deliveries that go wrong")
parser.add_argument("--slow-seconds", type=float, default=5)
parser.add_argument("--secret-file", help="refuse what is not signed with the secret in it")
parser.add_argument("--baton", help="the URL of a worker, to which some answers are also posted directly, with BATON_ADMIN_TOKEN")
parser.add_argument("--token-file", help="holds that token instead, as a worker's baton-admin-token does")
options = parser.parse_args()
secret = None
if options.secret_file:
    with open(options.secret_file) as file:
        secret = base64.b64decode(file.readline().strip().removeprefix("whsec_"))
books = Books()
Server((options.host, options.port), Handler).serve_forever()
