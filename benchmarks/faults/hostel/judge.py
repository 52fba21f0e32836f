"""Judges the hostel's record against the promises, under their numbers in promises.md."""
import itertools
import json
from bisect import bisect_left
from collections import Counter, defaultdict
from operator import itemgetter
from pathlib import Path
from typing import Any

from hostel.model import Abort, Hostel, Json

ONCE, SAME_REPLY, FRESH, READ_FRESH, FEED = "P4 once", "P5 same-reply", "P6 fresh", "P37 read-fresh", "P86 feed-complete"
STATUSES, EFFECTS = "P30 statuses", "P77 effect-committed"
STRETCH, SIGNAL, ANSWER, UNDONE, CANCEL = "P110 run-serial", "P111 run-signal", "P112 run-answer", "P113 run-abort", "P114 run-cancel"
ENDS, STATUS, UNIQUE, RANGE, PAGE = "P115 run-ends", "P116 run-status", "P120 index-unique", "P121 index-serial", "P122 index-page"
HIDDEN, EACH = "P124 index-hidden", "P126 each-once"
PROMISE_OF = {"open": STRETCH, "hire": STRETCH, "tally": STRETCH, "sign": SIGNAL, "cancel": CANCEL, "force": CANCEL, "status": STATUS,
              "join": UNIQUE, "changeEmail": UNIQUE, "withEmail": UNIQUE, "view": UNIQUE, "enrol": EACH,
              "put": RANGE, "remove": RANGE, "fill": RANGE, "take": RANGE, "page": PAGE}
SECONDS_OF_WAIT_AT_A_LEAVE = 1


def load(folder: Path) -> dict[str, list[Json]]:
    record = defaultdict(list)
    with (folder / "record.ndjson").open() as lines:
        for line in map(json.loads, lines):
            record[line["kind"]].append(line)
    return record


def outcome(reply: Json) -> Any:
    return (reply["error"]["type"], reply["error"]["message"]) if "error" in reply else reply.get("result")


def sender_of(effect: str) -> int:
    return int(effect.split("-")[1])


class Judge:
    def __init__(self, record: dict[str, list[Json]]) -> None:
        self.record, self.twin, self.end = record, Hostel(), record["end"][0]
        self.checks: Counter[str] = Counter()
        self.breaks: defaultdict[str, list[str]] = defaultdict(list)
        self.seen: Counter[str] = Counter()
        self.requests = {line["call"]["id"]: line["call"] for line in record["call"]}
        self.given = {(line["event"]["id"], line["answer"]) for line in record["delivery"]}
        self.cursors: dict[str, str] = {}
        self.enrolled: Counter[str] = Counter()
        self.check_replies()
        self.check_order()
        self.run_serially()
        self.check_the_end()
        self.check_job(record["each"][0])

    def expect(self, promise: str, holds: object, *evidence: object) -> None:
        self.checks[promise] += 1
        if not holds:
            self.breaks[promise].append(" ".join(str(each)[:400] for each in evidence))

    def check_replies(self) -> None:
        in_feed: dict[str, Json] = {}
        for line in self.record["reply"]:
            self.expect(ONCE, in_feed.setdefault(line["id"], line) is line, "the feed has this ID twice:", line)
        first: dict[str, Json] = {}
        for line in self.record["call"]:
            reply = line["reply"]
            is_absent_run = line["call"]["method"] == "status" and reply["code"] == 404
            self.expect(STATUSES, "position" in reply or "asOf" in reply or is_absent_run, line)
            if "position" in reply:
                if first.setdefault(reply["id"], reply) is not reply:
                    self.expect(SAME_REPLY, first[reply["id"]] == reply, first[reply["id"]], "became", reply)
                fed = in_feed.get(reply["id"], {})
                self.expect(FEED, all(fed.get(name) == reply.get(name) for name in ("position", "time", "result", "error")), reply, fed)
        for line in self.record["change"]:
            self.expect(HIDDEN, line["entity"].split("/")[0] in ("Guest", "Booking", "Clerk"), line)

    def check_order(self) -> None:
        acknowledged = sorted((line["answered"], line["reply"]["position"]) for line in self.record["call"] if "position" in line["reply"])
        greatest = [-1, *itertools.accumulate((position for _, position in acknowledged), max)]
        first_sent: dict[str, float] = {}
        for line in self.record["call"]:
            reply, sent = line["reply"], first_sent.setdefault(line["call"]["id"], line["sent"])
            before = greatest[bisect_left(acknowledged, (sent, -1))]
            if "position" in reply:
                self.expect(FRESH, reply["position"] > before, line, "was sent after", before)
            elif "asOf" in reply:
                self.expect(READ_FRESH, reply["asOf"] >= before, line, "was sent after", before)

    def run_serially(self) -> None:
        transactions = sorted(self.record["reply"] + self.record["wake"] + self.record["answer"], key=itemgetter("position"))
        reads = sorted((line for line in self.record["call"] if "asOf" in line["reply"]),
                       key=lambda line: (line["reply"]["asOf"], line["sent"]), reverse=True)
        for line in transactions:
            while reads and reads[-1]["reply"]["asOf"] < line["position"]:
                self.read(reads.pop(), line["position"])
            self.expect(ONCE, line["position"] > self.twin.position and line["time"] >= self.twin.time, "out of order:", line)
            self.twin.position, self.twin.time = line["position"], line["time"]
            self.twin.is_edited = line["position"] >= self.end["deploy"]
            {"reply": self.call, "wake": self.wake, "answer": self.answer}[line["kind"]](line)
        for line in reversed(reads):
            self.read(line, self.twin.position)

    def predict(self, request: Json) -> Any:
        arguments = list(request["args"])
        if request["method"] == "page" and arguments[-1]:
            arguments[-1] = self.cursors.get(arguments[-1])
        try:
            return self.twin.call(f"{request['class']}.{request['method']}", request.get("key", ""), arguments)
        except Abort as abort:
            return abort.args

    def call(self, line: Json) -> None:
        if not (request := self.requests.get(line["id"])):  # Only `baton each` sends calls that no client has recorded.
            key = line["error"]["message"] if "error" in line else line["result"]
            request = {"class": "Guest", "method": "enrol", "key": str(key), "args": []}
            self.enrolled[key] += 1
        wanted = self.predict(request)
        self.seen[f"{request['method']} {line['status']}" + (f" {wanted}" if isinstance(wanted, bool) else "")] += 1
        self.expect(PROMISE_OF[request["method"]], wanted == outcome(line), request, "gave", line, "and not", wanted)

    def read(self, line: Json, next_position: int) -> None:
        """A read between the two transactions around the deploy may have run either version."""
        request, reply = line["call"], line["reply"]
        got = {name: reply[name] for name in ("state", "at", "result") if name in reply} if "state" in reply else outcome(reply)
        if request["method"] == "page" and "result" in reply and got["next"] and got["values"]:
            self.cursors[got["next"]] = got["values"][-1].split("=")[0]
            got = got | {"next": self.cursors[got["next"]]}
        wanted = []
        for self.twin.is_edited in {position >= self.end["deploy"] for position in (reply["asOf"], next_position)}:
            wanted.append(self.predict(request))
        self.expect(PROMISE_OF[request["method"]], got in wanted, request, "gave", reply, "and not", wanted)
        if reply.get("state") == "waiting":
            has_waited = line["answered"] - line["sent"] >= request["wait"] - 0.05
            self.expect(STATUS, has_waited or self.was_ended_by_a_leave(line), "it did not wait:", line)

    def was_ended_by_a_leave(self, line: Json) -> bool:
        """The worker that answered must have waited 1 s, and must have had its SIGTERM and not yet have been started again."""
        return line["answered"] - line["last_sent"] >= SECONDS_OF_WAIT_AT_A_LEAVE and any(
            leave["url"] == line["url"] and leave["began"] <= line["answered"] and line["last_sent"] <= leave["ended"]
            for leave in self.record["leave"])

    def wake(self, line: Json) -> None:
        kind, key = line["entity"].split("/")
        booking, wanted = self.twin.bookings.get(key), None
        before = booking and booking.at
        try:
            if kind == "Clerk":
                self.twin.wake_clerk(key)
            elif booking:
                self.twin.wake_booking(key)
                self.seen[f"wake from {before} to {booking.at or booking.state}"] += 1
        except Abort as abort:
            wanted = abort.args
        is_right = (booking or kind == "Clerk") and wanted == outcome(line)
        self.expect(UNDONE if wanted or "error" in line else STRETCH, is_right, line, "and not", wanted, "for", booking)

    def answer(self, line: Json) -> None:
        booking = self.twin.bookings.get(line["entity"].split("/")[1])
        kind = booking.pending.pop(sender_of(line["effect"]), None) if booking else None
        self.expect(ANSWER, kind and line["status"] == "committed" and (line["effect"], line["answer"]) in self.given, line, "for", booking)
        if booking and kind:
            booking.answers[kind] = line["answer"]

    def check_the_end(self) -> None:
        twin = self.twin
        for line in self.record["delivery"]:
            event = line["event"]
            self.expect(EFFECTS, twin.sent.get((event["subject"], sender_of(event["id"]))) == (event["type"], event["data"]), event)
        for line in self.record["call"]:
            if line["reply"].get("code") == 404 and (key := line["call"]["key"]) != "none":
                self.expect(STATUS, twin.deleted_at.get(key, float("inf")) <= 1000 * line["answered"], "it was not yet deleted:", line)
        stored = {line["entity"]: line["fields"] for line in self.record["change"]}
        for key in [*twin.bookings, *twin.deleted_at]:
            self.expect(ENDS, key in twin.deleted_at and not stored.get(f"Booking/{key}"), key, "stays:", twin.bookings.get(key))
        for key, clerk in twin.clerks.items():
            self.expect(ENDS, not clerk.unread, key, "has not emptied its queue")
        self.seen["most entries of a group"] = max(shelf.most_keys for shelf in twin.shelves.values())

    def check_job(self, job: Json) -> None:
        for key in {*job["guests"], *self.enrolled}:
            self.expect(EACH, self.enrolled[key] == 1, key, "was called", self.enrolled[key], "times")
        *aborts, counts = job["output"]
        refused = sorted(key for key in self.enrolled if str(key).endswith("07"))
        self.expect(EACH, sorted(abort["key"] for abort in aborts) == refused and job["status"] == 1, "it listed", aborts)
        wanted = {"job": counts["job"], "committed": len(self.enrolled) - len(refused), "aborted": len(refused), "gone": 0}
        self.expect(EACH, counts == wanted, counts, "and not", wanted)


def passes(folder: Path) -> bool:
    judge = Judge(load(folder))
    print(f"{len(judge.requests):,} request IDs.", "; ".join(f"{name}: {count:,}" for name, count in sorted(judge.seen.items())))
    unchecked = {UNDONE, ANSWER, ENDS, SAME_REPLY, *PROMISE_OF.values()} - set(judge.checks)
    for promise in sorted({*judge.checks, *unchecked}, key=lambda name: int(name.split()[0][1:])):
        breaks = judge.breaks.get(promise, [])
        verdict = f"BROKEN {len(breaks):,} times" if breaks else "NOT CHECKED" if promise in unchecked else "held"
        print(f"{promise:22} {verdict} in {judge.checks[promise]:,} checks", *breaks[:3], sep="\n    ")
    return not judge.breaks and not unchecked
