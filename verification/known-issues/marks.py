"""How a test states its promise, and the marks that tell run.py what to expect of it."""
from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path
from typing import Callable

Test = Callable[[bool], None]
Mark = Callable[[Test], Test]

NEEDS_KAFKA = "log nodes have deadlines, which a busy machine can miss"


class BrokenPromise(Exception):
    """The only failure that a known issue may cause. A failed `assert` is a failed set-up."""


def promise(holds: object, seen: object) -> None:
    if not holds:
        raise BrokenPromise(seen)


@dataclass
class Marks:
    issues: list[str] = field(default_factory=list)
    reasons_against_ci: list[str] = field(default_factory=list)
    downloads: list[Callable[[Path], None]] = field(default_factory=list)


MARKS: defaultdict[Test, Marks] = defaultdict(Marks)


def mark(change: Callable[[Marks], None]) -> Mark:
    def apply(test: Test) -> Test:
        change(MARKS[test])
        return test
    return apply


def known_issue(name: str) -> Mark:
    """The test must break its promise. docs/known-issues.md cites it by this name. Take the mark off with the fix."""
    return mark(lambda marks: marks.issues.append(name))


def not_in_ci(reason: str) -> Mark:
    """For a test whose outcome depends on timing, a race, a registry or a quiet machine."""
    return mark(lambda marks: marks.reasons_against_ci.append(reason))


def downloads(*steps: Callable[[Path], None]) -> Mark:
    """Each step gets the test's folder before the test is cut off from the network."""
    return lambda test: not_in_ci("it needs a package registry")(mark(lambda marks: marks.downloads.extend(steps))(test))
