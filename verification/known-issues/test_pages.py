"""The console and the example's seat map, in a real browser."""
import json
import os
import re
import secrets
import shutil
import subprocess

from harness.host import HOME, run
from harness.secret import authorization
from marks import downloads, known_issue, not_in_ci, promise
from rig import COUNTER, Site, app, entry, send, wait, write
from toolchains import typescript_client

NEEDS_BROWSER = "it needs chromium and chromedriver, and the console has deadlines"
DRIVER_URL = "http://127.0.0.1:9515"
ISSUER_URL = "http://127.0.0.1:8081"
MAP_URL = "http://127.0.0.1:5173"


class Page:
    """A page that is driven by WebDriver's protocol."""

    def __init__(self, width=1920):
        subprocess.Popen(["chromedriver", "--port=9515"], stdout=subprocess.DEVNULL)
        assert wait(lambda: send(DRIVER_URL, "/status")[0] == 200)
        flags = ["--headless", "--no-sandbox", "--disable-gpu", "--disable-dev-shm-usage", "--disable-background-networking",
                 "--disable-component-update", f"--window-size={width},1200"]
        self.session = "/session"
        self.session += "/" + self.command("", capabilities={"alwaysMatch": {"goog:chromeOptions": {"args": flags}}})["sessionId"]

    def command(self, path, **body):
        status, text = send(DRIVER_URL, self.session + path, body)
        assert status == 200, text
        return json.loads(text)["value"]

    def run(self, script):
        return self.command("/execute/sync", script=script, args=[])

    def text(self, id):
        return self.run(f"return document.getElementById('{id}')?.innerText ?? ''")


class Console(Page):
    def __init__(self, site, width=1920):
        super().__init__(width)
        self.site = site
        self.sign_in()

    def sign_in(self):
        """By the worker's link, which does not load an open page again."""
        token = authorization(self.site.url)["Authorization"].split()[1]
        self.command("/url", url=f"{self.site.url}/console#token={token}")
        assert wait(lambda: self.text("phase") == "serving" and self.run("return document.forms.inspect.elements.className.value"))


@known_issue("stale-entity")
@not_in_ci(NEEDS_BROWSER)
def test_the_console_shows_no_state_from_before_a_restart_as_current(control):
    site = Site(app(COUNTER)).up()
    site.call("Shop/next")
    console = Console(site)
    look_up = "document.forms.inspect.elements.key.value = 'c'; document.forms.inspect.requestSubmit()"
    console.run(look_up)
    assert wait(lambda: '"count": 1' in console.text("state"))
    before = console.text("state")
    site.workers[0].kill()
    site.up().call("Shop/next")
    assert wait(lambda: console.text("phase") == "locked")
    console.sign_in()
    if control:
        console.run(look_up)
    promise(wait(lambda: console.text("state") != before, 5), f"the count is 2, and the console shows {before}")


@known_issue("narrow-key")
@not_in_ci(NEEDS_BROWSER)
def test_the_consoles_field_for_a_key_is_readable(control):
    console = Console(Site(app(COUNTER)).up(), 2560 if control else 1280)
    pixels = console.run("return document.forms.inspect.elements.key.clientWidth")
    assert pixels
    promise(pixels >= 100, f"it is {pixels} pixels wide")


@known_issue("unseen-burst")
@not_in_ci(NEEDS_BROWSER)
def test_the_console_names_the_entity_of_a_burst_as_the_hottest(control):
    site = Site(app(COUNTER), workers=3).up()
    site.await_standbys()
    console = Console(site)
    assert wait(lambda: "No two" in console.text("hottest"))

    def burst():
        assert site.batch([entry("next") for _ in range(400)])

    burst()
    is_named = wait(lambda: control and burst() or "Counter/c" in console.text("hottest"), 60 if control else 10)
    promise(is_named, f"after 400 calls of one entity, it says: {console.text('hottest')}")


def start_issuer():
    issuer = subprocess.Popen(["node", HOME / "examples/kestrel/mocks/issuer.mjs", "8081"], stdout=subprocess.DEVNULL)
    assert wait(lambda: send(ISSUER_URL, "/keys")[0] == 200)
    return issuer


def guides_site():
    """The `baton dev` of docs/web.md, with an event and a buyer."""
    sources, flags = re.search(r"\$ baton dev (\S+) --dir \S+ --port \d+ (.*?) >", (HOME / "docs/web.md").read_text()).groups()
    site = Site(str(HOME / sources), *flags.split()).up()
    site.call("Setup/event", "gala", 1)
    site.call("Setup/sections", "gala", 0, 1)
    site.call("Setup/buyer", "ada", [200_000], 8)
    return site


@known_issue("guide-without-token")
@not_in_ci("it needs Node.js")
def test_the_guides_worker_shows_no_order_without_a_token(control):
    start_issuer()
    site = guides_site()
    site.call("Checkout/checkout", "ada", 0, "gala", 1, id="sale")
    if control:
        site.workers[0].kill()
        site.workers[0].flags += ["--call-token-file", write("tokens", secrets.token_hex(16))]
        site.up()
    status, text = site.exchange("/v1/call/Order/sale/view", [], "look")
    assert status in (200, 401), text
    promise(status == 401, f"a call with no token got {text}")


def seat_map(folder):
    """A download that installs the page in the folder `web`."""
    typescript_client(folder)
    run("npm", "pack", "--silent", cwd=folder / "sdk", stdout=subprocess.DEVNULL)
    shutil.copytree(HOME / "examples/kestrel/web", folder / "web", ignore=shutil.ignore_patterns("node_modules"))
    run("npm", "install", "--silent", "--no-save", *folder.glob("sdk/baton-client-*.tgz"), cwd=folder / "web")


def sign_in_to_the_map(page):
    assert wait(lambda: page.run("return document.title") == "Sign in")
    page.run("document.forms[0].elements.login_hint.value = 'ada'; document.forms[0].submit()")


def live_map():
    subprocess.Popen(["npm", "start"], cwd="web", env=os.environ | {"BATON_URL": guides_site().url}, stdout=subprocess.DEVNULL)
    assert wait(lambda: send(MAP_URL, "/")[0] == 200)
    page = Page()
    page.command("/url", url=MAP_URL)
    sign_in_to_the_map(page)
    assert wait(lambda: "Live" in page.text("connection"))
    return page


@known_issue("restarted-issuer")
@downloads(seat_map)
def test_the_map_recovers_from_a_restart_of_the_issuer_or_gives_a_reason(control):
    issuer = start_issuer()
    page = live_map()
    if not control:
        issuer.kill()
        issuer.wait()
        start_issuer()
        token = json.loads(send(ISSUER_URL, "/token", b"grant_type=password&username=bob")[1])["access_token"]
        bobs_call = f"return fetch('/v1/batch', {{method: 'POST', body: '[]', headers: {{Authorization: 'Bearer {token}'}}}})"
        assert wait(lambda: page.run(bobs_call + ".then(response => response.status)") != 503)  # The worker has read the new key.
    page.command("/refresh")

    def has_moved_on():
        return "Live" in page.text("connection") or page.text("notice") or page.run("return document.title") == "Sign in"

    promise(wait(has_moved_on, 45), f"after 45 s the page says only: {page.text('connection')}")


@known_issue("second-sign-in")
@downloads(seat_map)
def test_the_map_can_be_signed_in_to_again_after_back(control):
    start_issuer()
    page = live_map()
    if not control:
        page.command("/back")
        sign_in_to_the_map(page)
        assert wait(lambda: page.text("notice") or "Live" in page.text("connection"))
    page.command("/refresh")
    assert wait(lambda: page.text("notice") or "Live" in page.text("connection"))
    promise("cannot sign in" not in page.text("notice"), page.text("notice"))
