"""A client that asks until it is answered."""
import http.client
import json
import os
import random
import time
import urllib.request

from harness.secret import authorization


def get(url):
    token = os.environ.get("BATON_ADMIN_TOKEN")
    worker, is_admin, _ = url.partition("/v1/admin/")
    headers = {"Authorization": f"Bearer {token}"} if token else authorization(worker, 20) if is_admin else {}
    with urllib.request.urlopen(urllib.request.Request(url, headers=headers), timeout=20) as response:
        return json.load(response)


class Client:
    """With a `history`, it adds a line to that list for each reply, as `baton faults check` reads them."""

    def __init__(self, urls):
        self.urls, self.history = urls, None

    def counter(self, name):
        return sum(get(f"{url}/v1/admin/status")["counters"].get(name, 0) for url in self.urls)

    def pending(self):
        """The oldest pending work, or a placeholder while some worker cannot say."""
        try:
            answer = get(f"{random.choice(self.urls)}/v1/admin/pending")
        except (OSError, http.client.HTTPException) as failure:
            return [str(failure)]
        return answer["pending"] or answer["silentWorkers"]

    def insist(self, calls):
        """Returns a committed or aborted reply for each call, in order."""
        replies, sent = {}, time.monotonic_ns()
        while left := [call for call in calls if call["id"] not in replies]:
            connection = http.client.HTTPConnection(random.choice(self.urls).removeprefix("http://"), timeout=10)
            try:
                connection.request("POST", "/v1/batch", json.dumps(left), {"Content-Type": "application/json"})
                response = connection.getresponse()
                for call, reply in zip(left, json.load(response) if response.status == 200 else []):
                    assert reply["status"] in ("committed", "aborted", "retry"), reply
                    if reply["status"] != "retry":
                        replies[reply["id"]] = reply
                        self.record(call, sent, reply)
            except (OSError, http.client.HTTPException, ValueError):
                pass
            finally:
                connection.close()
            if len(replies) < len(calls):
                time.sleep(0.02)
        return [replies[call["id"]] for call in calls]

    def ask(self, calls):
        return [reply for start in range(0, len(calls), 500) for reply in self.insist(calls[start:start + 500])]

    def record(self, call, sent, reply):
        if self.history is not None:
            request = {"id": call["id"], "type": call["class"], "key": call.get("key"), "method": call["method"],
                       "args": json.dumps(call["args"]), "hot": False}
            self.history.append({"request": request, "sentNanos": sent, "answeredNanos": time.monotonic_ns(), "reply": reply})


def call(name, *arguments, key=None):
    class_name, method = name.split(".")
    request = {"id": os.urandom(12).hex(), "class": class_name, "method": method, "args": arguments}
    return request if key is None else {**request, "key": key}


def have_committed(replies):
    return all(reply["status"] == "committed" for reply in replies)


def open_events(client, count, sections):
    client.ask([call("Setup.event", f"e{event}", sections) for event in range(count)])
    client.ask([call("Setup.sections", f"e{event}", first, min(sections, first + 20))
                 for event in range(count) for first in range(0, sections, 20)])
