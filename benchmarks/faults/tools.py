"""Parts of a scenario by themselves: to judge a record again, or for a cluster on several hosts that is harmed by other means."""
import argparse
from pathlib import Path

from arcade import application as arcade, controls
from harness.cluster import sized_by_heap
from harness.host import run
from harness.node import Node
from hostel import controls as hostel_controls, judge as hostel_judge
from town import drive, judge


def folder(text):
    return Path(text).resolve()


def act_on_node(flags):
    node = Node(flags.name, flags.address, flags.logs, flags.home, flags.disk, flags.kit / "edition-0.jar", flags.kit,
                flags.flags, sized_by_heap("1g").worker_options)
    for action in flags.actions.split(","):
        getattr(node, action)()


def drive_town(flags):
    flags.dir.mkdir(parents=True, exist_ok=True)
    drive.compile_editions(flags.dir, flags.editions)
    if flags.urls:
        drive.drive(flags)


def add_commands(commands):
    """A tool fails by returning False or by raising."""
    def add(name, description, tool, *positionals):
        parser = commands.add_parser(name, help=description, description=description)
        parser.set_defaults(tool=tool)
        for each in positionals:
            parser.add_argument(each, type=folder if each in ("dir", "kit", "home", "disk", "history") else str)
        return parser

    add("controls", "Spoils the record of a short arcade run in 11 ways, and expects the judge to name each.",
        lambda flags: controls.are_caught(flags.dir), "dir")
    add("arcade-kit", "Builds the arcade, its client and judge, and certificates for those hosts.",
        lambda flags: arcade.prepare(flags.kit, flags.hosts), "kit").add_argument("hosts", nargs="*")
    add("arcade-client", "Sends the arcade's traffic until DIR/stop exists.",
        lambda flags: run(*arcade.drive_command(flags.kit, flags.dir, flags.urls, flags.seed, flags.rate)),
        "kit", "dir", "urls", "seed", "rate")
    add("arcade-judge", "Judges an arcade's history.tsv.",
        lambda flags: arcade.judge(flags.kit, flags.history).returncode == 0, "kit", "history")
    add("node", "Acts on one node of the arcade, log-N or worker-N: start,kill,pause,resume,wipe,save,restore,fill,unfill,damage.",
        act_on_node, "actions", "name", "address", "logs", "kit", "home", "disk").add_argument("flags", nargs=argparse.REMAINDER)
    town = add("town-client", "Sends the town's traffic to an empty cluster of edition 1.", drive_town, "dir")
    drive.add_flags(town)
    town.add_argument("--seconds", type=int, default=120, help="of load; a file named stop in DIR ends it early")
    town.add_argument("--urls", type=lambda text: text.split(","), help="without them, only compile the editions")
    add("town-judge", "Judges the town's record.", lambda flags: judge.judge(flags.dir) == 0, "dir")
    add("hostel-judge", "Judges the record of runs-and-indexes.", lambda flags: hostel_judge.passes(flags.dir), "dir")
    add("hostel-controls", "Spoils that record in 13 ways, and expects the judge to name each.",
        lambda flags: hostel_controls.are_caught(flags.dir), "dir")
