"""The hostel's twin, which gives the serial run. It was written from the documents, and shares no code with Baton or its test kit."""
from bisect import bisect_left, bisect_right, insort
from collections import defaultdict
from dataclasses import dataclass, field
from typing import Any

Json = dict[str, Any]
Key = tuple[tuple[str, int], ...]

KEEP_MILLIS, BREAK_MILLIS, CLERKS_LIMIT = 60_000, 100, 50
ILLEGAL_STATE = "java.lang.IllegalStateException"


class Abort(Exception):
    """Its arguments are the error's type and message. The twin raises it before it changes anything, so it has nothing to undo."""


def parse(key: str) -> Key:
    """Numbers sort before strings."""
    return tuple(("", int(part)) if part[0].isdigit() else (part, 0) for part in key.split("/"))


def as_java_int(number: int) -> int:
    return (number + 2**31) % 2**32 - 2**31


def hash_code(text: str) -> int:
    code = 0
    for letter in text:
        code = (31 * code + ord(letter)) % 2**32
    return code


@dataclass
class Shelf:
    keys: list[Key] = field(default_factory=list)
    values: dict[Key, str] = field(default_factory=dict)
    most_keys: int = 0

    def put(self, key: str, tag: str) -> None:
        if (parts := parse(key)) not in self.values:
            insort(self.keys, parts)
            self.most_keys = max(self.most_keys, len(self.keys))
        self.values[parts] = f"{key}={tag}"

    def remove(self, key: Key) -> bool:
        if is_there := self.values.pop(key, None) is not None:
            del self.keys[bisect_left(self.keys, key)]
        return is_there

    def first(self, start: str | None, before: str | None, is_reversed: bool, limit: int, beyond: str | None = None) -> list[Key]:
        low = bisect_left(self.keys, parse(start)) if start else 0
        high = bisect_left(self.keys, parse(before)) if before else len(self.keys)
        if is_reversed:
            high = min(high, bisect_left(self.keys, parse(beyond))) if beyond else high
            return self.keys[max(low, high - limit):high][::-1]
        low = max(low, bisect_right(self.keys, parse(beyond))) if beyond else low
        return self.keys[low:min(high, low + limit)]

    def take(self, start: str | None, before: str | None, is_reversed: bool, limit: int, aborts: bool) -> list[str]:
        keys = self.first(start, before, is_reversed, limit)
        if aborts:
            raise Abort(ILLEGAL_STATE, f"took {len(keys)}")
        taken = [self.values[key] for key in keys]
        for key in keys:
            self.remove(key)
        return taken


@dataclass
class Clerk:
    unread: int = 0
    digest: int = 0
    break_ends: int = 0


@dataclass
class Booking:
    key: str
    clerk: str
    patience: int
    opened: int
    due: int  # The end of the present wait, or of keepFor().
    at: str | None = "nap"
    state: str = "waiting"
    result: str | None = None
    signature: str | None = None
    may_be_cancelled: bool = True
    must_throw: bool = False
    answers: dict[str, int] = field(default_factory=dict)
    pending: dict[int, str] = field(default_factory=dict)  # The effects' types, by the positions that sent them.


class Hostel:
    def __init__(self) -> None:
        self.position, self.time, self.is_edited = -1, 0, False
        self.shelves: defaultdict[str, Shelf] = defaultdict(Shelf)
        self.emails: dict[str, str] = {}
        self.owners: dict[str, str] = {}
        self.enrolments: defaultdict[str, int] = defaultdict(int)
        self.clerks: dict[str, Clerk] = {}
        self.bookings: dict[str, Booking] = {}
        self.deleted_at: dict[str, int] = {}
        self.sent: dict[tuple[str, int], tuple[str, Json]] = {}

    def call(self, name: str, key: str, arguments: list[Any]) -> Any:
        kind, method = name.split(".")
        if key and not (key in self.emails or key in self.clerks or key in self.bookings):
            raise Abort("baton.NotFound", f"{kind}/{key}")
        return getattr(self, f"{kind.lower()}_{method}")(*([key] if key else []), *arguments)

    # Indexes

    def guest_join(self, key: str, email: str) -> None:
        self.guest_changeEmail(key, email)
        if self.is_edited:
            self.shelves["roll"].put(key, "joined")

    def guest_changeEmail(self, key: str, email: str) -> None:
        if self.owners.get(email, key) != key:
            raise Abort("baton.AlreadyExists", f"emails/{email}")
        self.owners.pop(self.emails.get(key, ""), None)
        self.owners[email], self.emails[key] = key, email

    def guest_enrol(self, key: str) -> str:
        if key.endswith("07"):
            raise Abort(ILLEGAL_STATE, key)
        self.shelves["roll"].put(key, "enrolled")
        self.enrolments[key] += 1
        return key

    def guest_withEmail(self, email: str) -> str | None:
        return self.owners.get(email)

    def guest_view(self, key: str) -> list[str]:
        return [self.emails[key], str(self.enrolments[key])]

    def shelves_put(self, group: str, key: str, tag: str) -> None:
        self.shelves[group].put(key, tag)

    def shelves_remove(self, group: str, key: str) -> bool:
        return self.shelves[group].remove(parse(key))

    def shelves_fill(self, group: str, first: int, count: int, step: int, aborts: bool) -> None:
        if aborts:
            raise Abort(ILLEGAL_STATE, "filled")
        for number in range(first, first + count * step, step):
            self.shelves[group].put(str(number), f"f{first}")

    def shelves_take(self, group: str, *rest: Any) -> list[str]:
        return self.shelves[group].take(*rest)

    def shelves_page(self, group: str, start: str | None, before: str | None, is_reversed: bool, limit: int, beyond: str | None) -> Json:
        """A cursor is written as the key that it stands for."""
        shelf = self.shelves[group]
        values = [shelf.values[key] for key in shelf.first(start, before, is_reversed, limit + 1, beyond)]
        return {"values": values[:limit], "next": values[limit - 1].split("=")[0] if len(values) > limit else None}

    # Runs

    def clerk_hire(self, key: str) -> None:
        self.clerks[key] = Clerk()

    def clerk_tally(self, key: str) -> list[int]:
        return [self.clerks[key].unread, self.clerks[key].digest]

    def wake_clerk(self, key: str) -> None:
        clerk = self.clerks[key]
        if clerk.unread and self.time >= clerk.break_ends:
            for outcome in self.shelves[key].take(None, None, False, CLERKS_LIMIT, False):
                clerk.digest, clerk.unread = as_java_int(31 * clerk.digest + hash_code(outcome)), clerk.unread - 1
            clerk.break_ends = self.time + BREAK_MILLIS

    def booking_open(self, key: str, clerk: str, nap: int, patience: int) -> None:
        self.bookings[key] = Booking(key, clerk, patience, self.time, self.time + nap)
        self.ask(self.bookings[key], "Quote", booking=key)

    def booking_sign(self, key: str, name: str) -> str | None:
        self.bookings[key].signature = name
        return self.waiting_at(self.bookings[key])

    def booking_cancel(self, key: str) -> bool:
        booking = self.bookings[key]
        if is_accepted := booking.at is not None and booking.may_be_cancelled:
            booking.may_be_cancelled, booking.must_throw = False, True
        return is_accepted

    def booking_force(self, key: str) -> bool:
        if is_waiting := self.bookings[key].at is not None:
            self.end(self.bookings[key], "cancelled")
        return is_waiting

    def booking_status(self, key: str) -> Json:
        booking = self.bookings[key]
        status = {"state": booking.state, "at": self.waiting_at(booking), "result": booking.result}
        return {name: value for name, value in status.items() if value is not None}

    def waiting_at(self, booking: Booking) -> str | None:
        return "signature" if booking.at == "signal" and self.is_edited else booking.at

    def wake_booking(self, key: str) -> None:
        """Runs one stretch. Each test that follows another is a wait that may end at once."""
        booking = self.bookings[key]
        answers = booking.answers
        if booking.at is None:
            if self.time >= booking.due and not booking.pending:
                self.deleted_at[self.bookings.pop(key).key] = self.time
            return
        if booking.must_throw:
            booking.at, booking.must_throw = "late quote", False
        if booking.at == "nap" and self.time >= booking.due:
            booking.at, booking.due = "signal", self.time + booking.patience
        if booking.at == "signal" and booking.signature:
            booking.at = "quote"
        if booking.at == "signal" and self.time >= booking.due:
            self.end(booking, "done", self.report(booking, f"expired {booking.opened}"))
        elif booking.at == "quote" and "Quote" in answers:
            booking.at, booking.may_be_cancelled = "charge", False
            self.ask(booking, "Charge", price=answers["Quote"])
        elif booking.at == "charge" and "Charge" in answers and self.is_edited:
            booking.at = "rest"
        elif booking.at in ("charge", "rest") and "Charge" in answers:
            if not self.is_edited and answers["Charge"] % 100 == 0:
                raise Abort(ILLEGAL_STATE, "a round receipt")
            self.end(booking, "done", self.report(booking, f"{booking.signature} {booking.opened} {answers['Quote']} {answers['Charge']}"))
        elif booking.at == "late quote" and "Quote" in answers:
            booking.at = "undo"
            self.ask(booking, "Undo", price=answers["Quote"])
        elif booking.at == "undo" and "Undo" in answers:
            self.report(booking, f"undone {answers['Undo']}")
            self.end(booking, "cancelled")

    def ask(self, booking: Booking, kind: str, /, **data: Any) -> None:
        booking.pending[self.position] = kind
        self.sent[f"Booking/{booking.key}", self.position] = kind, data

    def report(self, booking: Booking, outcome: str) -> str:
        self.shelves[booking.clerk].put(f"{self.time}/{booking.key}", outcome)
        self.clerks[booking.clerk].unread += 1
        return outcome

    def end(self, booking: Booking, state: str, result: str | None = None) -> None:
        booking.at, booking.state, booking.result, booking.due = None, state, result, self.time + KEEP_MILLIS
