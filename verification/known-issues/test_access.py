"""What another user of the host can do to a cluster that has no token and no certificate."""
import struct
import subprocess

from marks import promise
from rig import Site, app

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
