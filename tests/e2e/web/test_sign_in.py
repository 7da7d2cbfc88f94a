"""People sign in at a real OpenID provider, in the page and for the command."""
import contextlib
import json
import re
import stat
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.error import HTTPError
from urllib.request import urlopen

import pytest

from browser import Browser
from harness import (BIN, COULD_NOT_RUN, REFUSED, Cluster, Program, clean_environment, run,
                     wait_until)
from outsiders import Provider
from recordings import Recorded

SHORT_LIFE_S = 6


class Studio:
    def __init__(self, folder, closing, *options, workers=0):
        self.cluster = cluster = Cluster(folder / "cluster", recorders=3, workers=workers,
                                         sign_in=folder / "sign-in.toml")
        closing.callback(cluster.close)
        self.pages = [f"http://{gateway.http}" for gateway in cluster.gateways]
        self.provider = Provider(folder / "provider", self.pages)
        closing.callback(self.provider.close)
        self.file, secret = folder / "sign-in.toml", folder / "secret.txt"
        secret.write_text(f"\ufeff{Provider.SECRET}\r\n")
        cluster.init().init = lambda: cluster
        self.file.write_text(cluster.tickrec(
            "provider", f"{self.provider.issuer}/", "--client-id=tickrec",
            "--client-secret-file", secret,
            "--operators=it", "--engineers=CN=Code,OU=Games", "--engineers=art", "--viewers=qa",
            "--dir", cluster.folder, *options).stdout)
        cluster.start()

    def sign_in(self, browser, name, path="/"):
        browser.driver.get(self.pages[0] + path)
        self.provider.sign_in(browser, name)


class Desk:
    """An engineer's computer, with no settings yet."""

    def __init__(self, folder):
        self.folder, self.env = folder, clean_environment(folder, DISPLAY="", WAYLAND_DISPLAY="")
        folder.mkdir()
        self.program = None

    def begin_login(self, *words):
        self.program = Program(self.folder, f"login-{time.monotonic_ns()}",
                               [BIN / "tickrec", "login", *words], self.env).start()
        return wait_until(lambda: re.search(r"http\S+(?=\n)", self.program.log.read_text()),
                          "login prints its link")[0]

    def login(self, browser, name, *words):
        browser.driver.get(self.begin_login(*words))
        Provider.sign_in(browser, name)
        assert self.program.wait() == 0, self.program.log.read_text()
        browser.expect("body", f"Signed in as {name}@")
        return self.program.output.read_text()

    def tickrec(self, *words, **options):
        return run(BIN / "tickrec", *words, env=self.env, **options)

    def wait_for_refusal(self):
        """Not one of a slow command, whose token was good when it looked and ran out since."""
        def refusal():
            done = self.tickrec("marks", code=None)
            was_slow = "has expired" in done.stderr and "could not be renewed" not in done.stderr
            return done.returncode == COULD_NOT_RUN and not was_slow and done.stderr
        return wait_until(refusal, "the command is refused")


@pytest.fixture(scope="module")
def shared_studio(tmp_path_factory):
    with contextlib.ExitStack() as closing:
        yield Studio(tmp_path_factory.mktemp("studio"), closing, workers=1)


@pytest.fixture
def studio(shared_studio):
    shared_studio.provider.misbehave("")
    return shared_studio


@pytest.fixture
def hasty_studio(tmp_path):
    with contextlib.ExitStack() as closing:
        yield Studio(tmp_path, closing, f"--token-life={SHORT_LIFE_S}s")


@pytest.fixture
def browser(tmp_path):
    started = Browser(tmp_path / "profile")
    yield started
    started.driver.quit()


@pytest.fixture
def desk(tmp_path):
    made = Desk(tmp_path / "desk")
    yield made
    if made.program:
        made.program.kill()


def test_a_link_leads_through_the_provider_to_its_mark(studio, browser):
    [mark] = Recorded(studio.cluster, 100, steps=200, note="the lift fell").marks
    studio.provider.put("ana", "qa", "CN=Code,OU=Games")
    studio.sign_in(browser, "ana", f"/marks/{mark}")
    browser.expect(".account", "ana@larkspur.example")
    browser.expect("main", "the lift fell")
    browser.press("a")
    wait_until(lambda: studio.cluster.json("show", mark)["facts"].get("owner")
               == "ana@larkspur.example", "her edit is saved")
    assert browser.errors() == []
    browser.click(".account button")
    assert studio.provider.program.wait_for("revocation")[0]["status"] == 200
    browser.driver.refresh()
    browser.find("button.provider")


def test_a_viewer_sees_the_world_and_is_offered_no_change(studio, browser):
    [mark] = Recorded(studio.cluster, 100, steps=200).marks
    studio.provider.put("mia", "qa", email_verified=None, preferred_username="room")
    studio.sign_in(browser, "mia", f"/marks/{mark}")
    browser.expect(".account", "room@127.0.0.1 (viewer)")
    browser.find(".inspector tr[data-path]")
    assert [each.is_enabled() for each in browser.all(".facts input")] == [False] * 3
    assert not {"Compare a patched build…", "Release"} & {*browser.texts("button")}


def test_what_is_wrong_or_forged_is_refused(studio, browser):
    studio.provider.put("bo", "art")
    studio.provider.put("cy", "canteen")
    for name, fault, why in [
            ("bo", "issuer", "another issuer"), ("bo", "mix-up", "another issuer"),
            ("bo", "audience", "another audience"), ("bo", "state", "state of another"),
            ("bo", "nonce", "nonce of another"), ("bo", "key", "none of its keys"),
            ("bo", "expired", "has expired"), ("bo", "subject", "another subject"),
            ("bo", "unsigned", "ID token"), ("bo", "secret", "HS256"),
            ("bo", "no ID token", "ID token"), ("cy", "", "in no group")]:
        studio.provider.misbehave(fault)
        browser.driver.execute_cdp_cmd("Network.clearBrowserCookies", {})
        studio.sign_in(browser, name)
        browser.find("a.again")
        assert why in browser.texts(".problem")[0], fault
        assert browser.driver.execute_script("return localStorage.length") == 0

    browser.driver.get(f"{studio.pages[0]}/signed-in?code=a&state=b")
    browser.expect(".problem", "No sign-in was begun")
    studio.provider.misbehave("new key")
    browser.driver.execute_cdp_cmd("Network.clearBrowserCookies", {})
    studio.sign_in(browser, "bo")
    browser.expect(".account", "bo@larkspur.example")


def test_the_command_signs_in_with_only_the_pages_address(studio, browser, desk):
    [mark] = Recorded(studio.cluster, 100, steps=200).marks
    studio.provider.put("di", "it")
    settings = desk.folder / ".config/tickrec/tickrec.toml"
    settings.parent.mkdir(parents=True)
    settings.write_text('token = "mine"\n')
    desk.tickrec("login", studio.pages[1], code=REFUSED)
    settings.write_text('log_level = "warning"\n')
    assert "role operator" in desk.login(browser, "di", f"{studio.pages[1]}/marks/{mark}?step=1")
    assert "log_level" in settings.read_text() and "tickrec1-" not in settings.read_text()
    assert stat.S_IMODE(settings.with_suffix(".login").stat().st_mode) == 0o600
    desk.tickrec("rerun", mark, "--workers")
    desk.tickrec("hook", "list")

    # What has passed through the browser is of no use by itself.
    assert "renewal" not in browser.driver.current_url
    # It is field 5 of that file.
    kept = settings.with_suffix(".login").read_bytes()
    renewal = re.search(rb"\x2a[\x80-\xff].([0-9a-f]+)2", kept, re.S)[1].decode()
    with pytest.raises(HTTPError) as refused:
        urlopen(f"{studio.pages[0]}/api/v1/sign-in/renew",
                json.dumps({"renewal": renewal}).encode())
    assert b"someone else" in refused.value.read()
    signer = re.search(r"tickrec1-\w+", studio.file.read_text())[0]
    desk.tickrec("marks", "--token", signer, code=COULD_NOT_RUN)

    log = studio.cluster.gateways[1].log.read_text()
    studio.cluster.tickrec("revoke", re.search(r"name=di@.* token=(\w+)", log)[1])
    assert "was revoked" in desk.wait_for_refusal()
    link = desk.begin_login()
    port = re.search(r"port=(\d+)", link)[1]
    with pytest.raises(HTTPError):
        urlopen(f"http://127.0.0.1:{port}/?state=another&renewal={renewal}")
    browser.driver.get(link)
    Provider.sign_in(browser, "di")
    assert desk.program.wait() == 0
    desk.tickrec("marks")
    desk.tickrec("logout")
    assert "tickrec login" in desk.tickrec("marks", code=COULD_NOT_RUN).stderr

    studio.provider.put("di")
    browser.driver.get(desk.begin_login(studio.pages[0]))
    Provider.sign_in(browser, "di")
    assert desk.program.wait() == COULD_NOT_RUN and "in no group" in desk.program.log.read_text()
    browser.expect("body", "in no group")


def test_signing_out_ends_a_copy_too(hasty_studio, browser, desk):
    hasty_studio.provider.put("hal", "qa")
    desk.login(browser, "hal", hasty_studio.pages[0])
    file = desk.folder / ".config/tickrec/tickrec.login"
    copy = file.read_bytes()
    assert desk.tickrec("logout").stderr == ""
    file.write_bytes(copy)
    assert "invalid_grant" in desk.wait_for_refusal()


def test_tokens_are_renewed_and_follow_the_groups(hasty_studio, browser, desk):
    studio, provider = hasty_studio, hasty_studio.provider
    provider.put("ed", "it")
    desk.login(browser, "ed", studio.pages[0])
    studio.sign_in(browser, "ed")
    browser.expect(".account", "ed@")
    browser.driver.switch_to.new_window("tab")
    browser.driver.get(studio.pages[0])

    provider.misbehave("no ID token")
    with ThreadPoolExecutor(3) as commands:
        wait_until(lambda: list(commands.map(lambda _: desk.tickrec("status", code=None), range(3)))
                   and len(provider.refreshes()) >= 6, "tabs and commands have renewed a few times")
    assert set(provider.refreshes()) == {200}, "a refresh token was used twice"

    provider.put("ed", "qa")
    wait_until(lambda: "role viewer" in desk.tickrec("hook", "list", code=None).stderr,
               "the command is a viewer's")
    studio.cluster.gateways[0].kill()
    provider.put("ed")
    wait_until(lambda: "in no group" in desk.wait_for_refusal(), "the command says why")
    studio.cluster.gateways[0].start()
    browser.expect(".offline", "Sign in again")


def test_a_process_outlasts_its_first_token(hasty_studio, browser, desk):
    """Here it is the uplink of a room on an engineer's computer."""
    studio = hasty_studio
    studio.provider.put("flo", "it")
    desk.login(browser, "flo", studio.pages[0])
    room = Program(desk.folder, "room", [BIN / "synthetic-room", "--steps=100000", "--players=2",
                                         "--world-mb=1", f"--mark={30 * 2 * SHORT_LIFE_S}"],
                   desk.env).start()
    try:
        assert len(room.wait_for("answer")[0]["holders"]) == 3
    finally:
        room.kill()
    assert studio.provider.refreshes()


def test_only_signing_in_needs_the_provider(hasty_studio, browser, desk):
    studio, cluster = hasty_studio, hasty_studio.cluster
    studio.provider.put("gus", "art")
    desk.login(browser, "gus", studio.pages[0])
    studio.provider.misbehave("hung")
    cluster.gateways[0].kill()
    cluster.gateways[0].start()
    cluster.wait_ready()
    [mark] = Recorded(cluster, 100, steps=200).marks
    cluster.tickrec("rerun", mark)
    studio.provider.misbehave("down")
    assert "sign-in provider did not" in desk.wait_for_refusal()
    browser.driver.get(studio.pages[0])
    browser.click("button.provider")
    browser.expect(".problem", "provider did not")
    studio.provider.misbehave("")
    wait_until(lambda: desk.tickrec("show", mark, code=None).returncode == 0, "it is renewed")

    cluster.tickrec("revoke", studio.file)
    assert "tickrec login" in desk.wait_for_refusal()
    assert "sign-in file was revoked" in cluster.tickrec("status", code=None).stdout
