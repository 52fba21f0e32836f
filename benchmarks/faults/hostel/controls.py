"""Spoils a record that has passed, one error at a time, and expects the judge to name the promise that each breaks."""
from collections.abc import Callable
from operator import itemgetter
from pathlib import Path

from hostel import judge
from hostel.model import Json

Record = dict[str, list[Json]]


def middle(lines: list[Json], fits: Callable[[Json], object]) -> Json:
    fitting = [line for line in lines if fits(line)]
    return fitting[len(fitting) // 2]


def reply_to(record: Record, method: str, fits: Callable[[Json], object]) -> Json:
    reply: Json = middle(record["call"], lambda line: line["call"]["method"] == method and fits(line["reply"]))["reply"]
    return reply


def fed(record: Record, method: str, fits: Callable[[Json], object]) -> Json:
    wanted = reply_to(record, method, fits)["id"]
    return middle(record["reply"], lambda line: line["id"] == wanted)


def repeat_an_enrolment(record: Record) -> None:
    key, last = record["each"][0]["guests"][0], max(record["reply"] + record["wake"], key=itemgetter("position"))
    record["reply"].append({"kind": "reply", "id": "again", "status": "committed", "result": key,
                            "position": last["position"] + 1, "time": last["time"]})


def lose_a_runs_wakes(record: Record) -> None:
    victim = middle(record["wake"], lambda line: line["entity"].startswith("Booking"))["entity"]
    record["wake"] = [line for line in record["wake"] if line["entity"] != victim]


def cut_a_wait_short(record: Record) -> None:
    """Meanwhile another worker is leaving, which is no excuse."""
    line = middle(record["call"], lambda line: line["reply"].get("state") == "waiting")
    line["call"]["wait"], line["sent"], line["last_sent"] = 2, line["answered"] - 1.5, line["answered"] - 1.5
    record["leave"].append({"kind": "leave", "url": line["url"], "began": line["sent"], "ended": line["answered"]})
    line["url"] = "another worker"


PLANTS: list[tuple[str, Callable[[Record], object]]] = [
    (judge.FEED, lambda record: record["reply"].remove(fed(record, "put", bool))),
    (judge.READ_FRESH, lambda record: reply_to(record, "withEmail", bool).update(asOf=1)),
    (judge.STRETCH, lambda record: reply_to(record, "tally", bool).update(result=[0, 1])),
    (judge.SIGNAL, lambda record: fed(record, "sign", lambda reply: reply.get("result") == "signature").update(result="signal")),
    (judge.ANSWER, lambda record: middle(record["answer"], bool).update(answer=-1)),
    (judge.UNDONE, lambda record: middle(record["wake"], lambda line: "error" in line).pop("error")),
    (judge.CANCEL, lambda record: fed(record, "cancel", lambda reply: reply.get("result") is False).update(result=True)),
    (judge.ENDS, lose_a_runs_wakes),
    (judge.STATUS, lambda record: reply_to(record, "status", lambda reply: reply.get("at") == "nap").update(at="quote")),
    (judge.STATUS, cut_a_wait_short),
    (judge.UNIQUE, lambda record: fed(record, "changeEmail", lambda reply: "error" in reply).pop("error")),
    (judge.RANGE, lambda record: fed(record, "take", lambda reply: reply.get("result"))["result"].pop()),
    (judge.PAGE, lambda record: reply_to(record, "page", lambda reply: reply["result"]["next"])["result"].update(next=None)),
    (judge.EACH, repeat_an_enrolment)]


def are_caught(folder: Path) -> bool:
    if judge.Judge(judge.load(folder)).breaks:
        print("The record must pass before it is spoilt.")
        return False
    missed = 0
    for promise, plant in PLANTS:
        plant(record := judge.load(folder))
        is_caught = promise in judge.Judge(record).breaks
        missed += not is_caught
        print(f"{promise:22} {'caught' if is_caught else 'MISSED'}", flush=True)
    return not missed
