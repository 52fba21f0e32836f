"""Images of a stopped cluster that keep its addresses, names, paths and inodes, and are given its bucket."""
import os
import signal
import subprocess
import uuid

from bucket import Bucket
from marks import NEEDS_KAFKA, known_issue, not_in_ci, promise
from rig import COUNTER, Site, app, attempt, baton, write

BOOT_ID = "/proc/sys/kernel/random/boot_id"


def stopped_cluster():
    os.environ.update(BATON_BUCKET_ACCESS_KEY_ID="key", BATON_BUCKET_SECRET_ACCESS_KEY="secret")
    bucket = Bucket()
    site = Site(app(COUNTER), *bucket.flags, workers=1).up()
    site.call("Shop/next")
    baton("purge", "--url", site.url)
    stop(site)
    return site, bucket


def stop(site):
    for node in site.workers + site.logs:
        node.kill(signal.SIGTERM if node in site.workers else signal.SIGKILL)


def reboot():
    """Only for this test's own mount namespace."""
    subprocess.run(["mount", "--bind", write(f"boot-{uuid.uuid4()}", f"{uuid.uuid4()}\n"), BOOT_ID], check=True)


def serve_and_purge(site):
    site.start(site.logs + site.workers)
    site.call("Shop/next")
    return attempt("purge", "--url", site.url)


def check_an_image(boots_anew, purges):
    """The image runs in the original's very folders, which then get their contents back."""
    site, bucket = stopped_cluster()
    for node in site.logs:
        node.save()
    if boots_anew:
        reboot()
    if purges:
        print(serve_and_purge(site))
        stop(site)
    for node in site.logs:
        node.restore()
    site.start(site.logs)
    promise(*attempt("export", "--log", site.log, *bucket.flags, "-o", "export"))


def files_with_state(bucket):
    return {name for name in bucket.objects.copy() if "mark-" not in name}


@not_in_ci(NEEDS_KAFKA)
def test_an_image_that_boots_deletes_nothing_that_its_original_needs(control):
    check_an_image(boots_anew=True, purges=not control)


@known_issue("image-with-memory")
@not_in_ci(NEEDS_KAFKA)
def test_nor_does_an_image_that_keeps_its_hosts_memory(control):
    check_an_image(boots_anew=control, purges=True)


@not_in_ci(NEEDS_KAFKA)
def test_a_restart_erases_by_itself_and_a_reboot_of_all_hosts_on_an_operators_word(control):
    site, bucket = stopped_cluster()
    earlier = files_with_state(bucket)
    if not control:
        reboot()
    purged, output = serve_and_purge(site)
    if not control:
        promise(not purged and "--own-bucket" in output and earlier <= files_with_state(bucket), output)
        purged, output = attempt("purge", "--url", site.url, "--own-bucket")
    promise(purged and not earlier & files_with_state(bucket), output)
