"""The web page and Ashfall's browser client, in headless Chromium."""
import http.client
import re
import shutil
import signal
from urllib.parse import urlsplit

import pytest
from selenium.webdriver import Keys

from ashfall import BUILDS, play_until, start_bots, start_room
from browser import Browser, sign_in
from duel import Desk
from harness import (BUILD, INCONCLUSIVE, SOURCE, Cluster, Program, clean_environment, run,
                     wait_until)
from recordings import Recorded, wait_until_kept
from workshop import Workshop, edited, padded, world

GAMES = BUILD / "tests/games"
AFTERMATH_STEPS = 300
MARKUP = "<img src=x onerror=document.title='ran'> \"a\" 'b' &amp; </script>"
HOSTILE = f"{MARKUP} \x1b[31m\x1b]0;x\x07 \u202eright مرحبا 敵が無敵"
DEFUSED = f"{MARKUP} \\x1b[31m\\x1b]0;x\\x07 \\u202eright مرحبا 敵が無敵"


@pytest.fixture
def browser(tmp_path):
    browser = Browser(tmp_path / "profile")
    try:
        yield browser
        assert browser.errors() == []
    finally:
        browser.driver.quit()


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """With one gateway, the page has heard of whatever a command has done or seen."""
    cluster = Cluster(tmp_path_factory.mktemp("web") / "cluster", gateways=1, workers=1)
    try:
        yield cluster.start()
    finally:
        cluster.close()


@pytest.fixture
def demo(tmp_path):
    """`./run demo --play`. Its .commands is an environment for tickrec, and .game a link."""
    env = clean_environment(tmp_path, TICKREC_TEST_BUILD=str(BUILD))
    demo = Program(tmp_path, "demo", [SOURCE / "tools/demo", "--play"], env).start()
    try:
        wait_until(lambda: "Ctrl-C stops" in demo.output.read_text(), "the demo is ready")
        demo.game = re.search(r"Play: +(\S+)", demo.output.read_text())[1]
        config = re.search(r"TICKREC_CONFIG=(\S+)", demo.output.read_text())[1]
        demo.commands = {**env, "TICKREC_CONFIG": config}
        yield demo
    finally:
        assert demo.stop() == 0


def shows_step(browser, step):
    for panel in [".world canvas", ".inspector"]:
        browser.find(f"{panel}[data-step='{step}']")


def step_on_screen(browser):
    return int(browser.attributes("canvas[data-step]", "data-step")[0])


def drive_and_press_f8(browser, note):
    """Returns the marked step, and the picture that the player saw."""
    step_on_screen(browser)
    browser.actions().key_down("w").key_down(" ").perform()
    for _ in range(30):  # Steps that piled up in a stall were played before the keys arrived.
        seen = step_on_screen(browser)
        wait_until(lambda: step_on_screen(browser) > seen + 1, "the game goes on")
    browser.press(Keys.F8)
    browser.actions().key_up("w").key_up(" ").perform()
    step = int(re.search(r"\d+", browser.texts("#question")[0])[0])
    picture = browser.pixels("#preview")
    browser.press(note, Keys.ENTER)
    return step, picture


def test_a_player_presses_f8_and_finds_that_step_with_its_screenshot(demo, browser):
    browser.driver.get(demo.game)
    browser.press("<b>maya</b>", Keys.ENTER)
    step, picture = drive_and_press_f8(browser, MARKUP)
    browser.expect(".saved bdi", MARKUP)
    browser.click(".saved a")
    wait_until(lambda: len(browser.driver.window_handles) == 2, "the link opens")
    browser.driver.close()
    browser.driver.switch_to.window(browser.driver.window_handles[0])

    shows_step(browser, step)
    assert (browser.texts("h1"), browser.texts(".tester")) == ([MARKUP], ["<b>maya</b>"])
    assert "token" not in browser.driver.current_url
    browser.press(Keys.HOME)
    shows_step(browser, int(browser.attributes(".track", "aria-valuemin")[0]))
    assert not browser.all(f".screenshot img[alt$=' {step}']")

    browser.find(f".track[aria-valuemax='{step + AFTERMATH_STEPS}']")  # The pin moves until then.
    to_pin = browser.middle_x(".lane .pin:not(.other)") - browser.middle_x(".ruler")
    drag = browser.actions().click_and_hold(browser.find(".ruler"))
    drag.move_by_offset(round(to_pin), 0).release().perform()
    near = int(browser.attributes(".track", "aria-valuenow")[0])
    assert abs(near - step) <= 5
    browser.press(*[Keys.LEFT] * (near - step + 1), *[Keys.RIGHT] * (step - 1 - near))
    shows_step(browser, step - 1)
    browser.press(Keys.RIGHT)
    shows_step(browser, step)
    browser.expect(".screenshot .badge", "this step")
    assert browser.pixels(f".screenshot img[alt$=' {step}']") == picture
    browser.expect(".values tr", f"now{step}")
    browser.expect(".inspector .badge", f"step {step} matches live")

    mark = urlsplit(browser.driver.current_url).path.split("/")[-1]

    def tester_who_saw_the_step():  # Frames reach a mark a few seconds after its screenshot.
        views = run("tickrec", "clients", mark, env=demo.commands, cwd=demo.output.parent).stdout
        return re.search(rf"Client (\d+) \(pressed F8\)\n  saw         step {step}\b", views)
    number = wait_until(tester_who_saw_the_step, "the tester's frames are kept")[1]
    browser.press("/", "vehicles", Keys.ENTER)
    wait_until(lambda: browser.all(".values [data-path='vehicles[0]']"), "vehicles are listed")
    seat = next(row for row in browser.texts(".values tr") if f"{{client: {number}," in row)
    browser.press("/", f"vehicles{seat.split('{')[0]}.input", Keys.ENTER)
    browser.expect(".values tr", "throttle127")
    browser.expect(".values tr", "fire1")


@pytest.fixture
def game(cluster, browser):
    """The browser has joined a room. This is the room, with its .relay."""
    room = start_room(cluster)
    room.relay = cluster.spawn("ashfall-browser", "--port", room.port, "--json")
    browser.driver.get(room.relay.wait_for("started")[0]["address"])
    browser.press("maya", Keys.ENTER)
    step_on_screen(browser)
    yield room
    room.kill()


def test_a_held_key_stays_out_of_the_note_and_its_card_is_dismissed(game, browser):
    browser.actions().key_down("w").perform()
    browser.press(Keys.F8)
    browser.repeat_key("w")
    browser.actions().key_up("w").perform()
    browser.press("wo")
    browser.repeat_key("o")
    browser.press(Keys.ENTER)
    browser.find(".saved")
    assert browser.texts(".saved bdi") == ["woo"]
    browser.click(".saved button")
    assert not browser.all("#reports p")


def test_a_note_says_what_became_of_it_when_the_connection_ends(game, browser):
    game.signal(signal.SIGSTOP)
    browser.press(Keys.F8, "first", Keys.ENTER)
    browser.expect("#reports p", "firstNot saved yet: the server does not answer")
    game.relay.kill()
    browser.expect("#reports p", "firstThe connection ended before the answer came")
    browser.press(Keys.F8, "second", Keys.ENTER)
    browser.expect("#reports p", "secondNot saved: the connection has ended")


def test_another_site_cannot_join_the_game(cluster):
    room = start_room(cluster, "--unrecorded")
    relay = cluster.spawn("ashfall-browser", "--port", room.port, "--json")
    address = urlsplit(relay.wait_for("started")[0]["address"]).netloc

    def answer_to(origin):
        connection = http.client.HTTPConnection(address)
        connection.request("GET", "/", headers={
            "Origin": origin, "Connection": "upgrade", "Upgrade": "websocket",
            "Sec-WebSocket-Version": "13", "Sec-WebSocket-Key": "A" * 22 + "=="})
        return connection.getresponse().status
    assert answer_to(f"http://{address}") == http.client.SWITCHING_PROTOCOLS
    assert answer_to("http://elsewhere.test") != http.client.SWITCHING_PROTOCOLS
    room.stop()


def mark_after_a_storm(cluster, step, *window):
    room = start_room(cluster, "--fast", "--first-storm-s", 4)
    start_bots(cluster, room, "--players", 8, "--complain", "none")
    play_until(room, step)
    room.stop()
    wait_until_kept(cluster, room.session, step)
    return cluster.json("mark", room.session, "--step", step, *window)["id"]


def test_a_patched_build_opens_at_its_first_difference(cluster, browser):
    mark = mark_after_a_storm(cluster, 300)
    fix = BUILDS / "ashfall_shield_fix.so"
    difference = cluster.json("rerun", mark, "--build", fix, code=1)["first_difference"]
    step, field = difference["step"], difference["fields"][0]

    browser.driver.get(f"{sign_in(browser, cluster)}/marks/{mark[:8]}")
    state = cluster.json("inspect", mark, "random.state")["value"]
    browser.expect(".values tr", f"{{state: {state}}}")  # All 64 bits of it.
    browser.find("input[type=file]").send_keys(str(fix))
    for _ in ["after sending it", "from its link"]:
        browser.expect(".difference tr", field["path"] + field["original"] + field["patched"])
        browser.find(f".world + .world canvas[data-step='{step}']")
        shows_step(browser, step)
        name = field["path"].split(".")[-1]  # A shield, unless a shell lands in that very step.
        browser.expect(".values .differs", name + field["original"] + field["patched"])
        wait_until(lambda: f"step={step}" in browser.driver.current_url, "the step has its link")
        browser.driver.refresh()

    shield = next(one for one in difference["fields"] if one["path"].endswith(".shield_steps"))
    browser.expect(".difference tr", shield["path"])
    browser.driver.execute_script(
        "[...document.querySelectorAll('.difference button')]"
        ".find((button) => button.textContent === arguments[0]).click()", shield["path"])
    browser.expect(".values .differs", "shield_steps" + shield["original"] + shield["patched"])
    browser.click(f".values .differs[data-path='{shield['path']}']")
    browser.expect(".history tr", f"{step}{shield['original']}")
    browser.press(Keys.SPACE)
    wait_until(lambda: step_on_screen(browser) > step + 5, "it plays")


def test_a_fix_of_an_earlier_cause_is_found_from_an_early_mark(cluster, browser):
    mark = mark_after_a_storm(cluster, 900, "--before", "1s")
    fix = BUILDS / "ashfall_shield_fix.so"
    report = cluster.json("rerun", mark, "--build", fix, "--from", 0, code=1)
    step = report["first_difference"]["step"]
    browser.driver.get(f"{sign_in(browser, cluster)}/marks/{mark}")
    browser.find("input[type=file]").send_keys(str(fix))
    browser.expect(".difference h2", f"First difference: step {step}")
    assert not browser.all(".difference .good")
    sent = re.search(r"build=\w+", browser.driver.current_url)[0]
    cluster.tickrec("mark", mark, "--before", "30s")
    browser.driver.get(f"{sign_in(browser, cluster)}/marks/{mark}?{sent}&from=0&to=900")
    browser.expect(".difference h2", f"First difference: step {step}")

    # The patched world has gone its own way by the end, and is still seen from the same place.
    browser.press(Keys.END)
    for follow in ["p", "f"]:
        browser.press(follow)
        wait_until(lambda: browser.attributes(".world canvas", "data-step") == ["900"] * 2,
                   "both worlds reach the end")
        wait_until(lambda: len(set(browser.attributes(".world canvas", "data-view"))) == 1,
                   "both worlds have one camera")


def compare(cluster, browser, file, patch):
    """Imports a file's mark, and opens it beside the patched build."""
    mark = cluster.json("import", file)["mark"]
    browser.driver.get(f"{sign_in(browser, cluster)}/marks/{mark}")
    browser.find("input[type=file]").send_keys(str(patch))
    return mark


def test_long_messages_leave_the_patched_column_in_sight(cluster, browser, tmp_path):
    file = Desk(tmp_path).record("", GAMES / "herald_original.so").file
    compare(cluster, browser, file, GAMES / "herald_reworded.so")
    browser.expect(".difference td", "outgoing message")
    assert browser.driver.execute_script(
        "const panel = document.querySelector('.difference .scroll');"
        "return panel.scrollWidth <= panel.clientWidth")


def test_a_patch_that_is_too_large_for_one_request_goes_in_parts(cluster, browser, tmp_path):
    file = Desk(tmp_path).record("", GAMES / "herald_original.so").file
    compare(cluster, browser, file, padded(shutil.copy(GAMES / "herald_reworded.so", tmp_path)))
    browser.expect(".difference td", "outgoing message")


def test_a_doubtful_patch_is_played_from_step_0_or_is_inconclusive(cluster, browser, tmp_path):
    desk, game, patch = Desk(tmp_path), GAMES / "hoarder_original.so", GAMES / "hoarder_generous.so"
    compare(cluster, browser, desk.record("high tag", game).file, patch)
    browser.expect(".difference .hint", "played from step 0")
    browser.find(".world + .world canvas[data-step]")

    late = tmp_path / "late.tickrec"
    cluster.tickrec("export", desk.record_late("hash", game), "--window-only", "-o", late)
    mark = compare(cluster, browser, late, patch)
    report = cluster.json("rerun", mark, "--build", patch, code=INCONCLUSIVE)
    browser.expect(".difference .badge.warn", "inconclusive")
    for sentence in [report["reason"], report["advice"]]:
        browser.expect(".difference .banner", sentence[1:])
    browser.find(".world canvas[data-step]")
    assert len(browser.all(".world")) == 1 and not browser.all(".differs")


def test_a_patch_with_a_new_global_is_compared_afresh(cluster, browser, tmp_path):
    shop, source = Workshop(tmp_path), world("int hp = 0;", "hp += 1;", "/* new */")
    game, patch = shop.build_all(source, edited(source, "/* new */", "int wait;",
                                                "+= 1", "+= ++wait % 20 != 0"))
    mark = compare(cluster, browser, shop.play(game, 200, lead=50), patch)
    browser.expect(".difference .hint", "Obstacle:")
    report = cluster.json("rerun", mark, "--build", patch, "--afresh", code=1)
    step, field = report["first_difference"]["step"], report["first_difference"]["fields"][0]

    browser.click(".difference .afresh")
    for _ in ["after the click", "from its link"]:
        browser.expect(".difference h2", f"First difference: step {step}")
        browser.expect(".difference .hint", f"Started afresh: {report['started_afresh'][0]}")
        browser.expect(".values .differs", field["path"] + field["original"] + field["patched"])
        assert not browser.all(".afresh")
        wait_until(lambda: f"step={step}" in browser.driver.current_url, "the step has its link")
        browser.driver.refresh()


def test_marks_are_triaged_by_keyboard_and_their_text_stays_text(cluster, browser):
    Recorded(cluster, 100, steps=200)  # For the search to leave out.
    room = Recorded(cluster, 100, 200, 300, steps=400, note=HOSTILE)
    page = sign_in(browser, cluster)
    browser.driver.get(page)
    browser.find(".mark-row")
    browser.press("/", room.name, Keys.ENTER)
    wait_until(lambda: not browser.all("[aria-busy=true]"), "the search is done")
    assert browser.texts(".note") == [DEFUSED] * 3
    assert browser.texts(".group .room") == [room.name]

    mark = browser.attributes(".note", "href")[1].split("/")[-1]
    browser.press("j", "a", "2", "t", "javascript:alert(1)", Keys.ENTER)
    edited = {"owner": "ana", "status": "fixing", "ticket": "javascript:alert(1)"}
    wait_until(lambda: edited.items() <= cluster.json("show", mark)["facts"].items(), "it is saved")
    assert not browser.all(".facts a[href]")
    browser.press("t", "https://tickets.test/7", Keys.ENTER)
    browser.find(".selected .facts a[href='https://tickets.test/7']")

    browser.press(Keys.ENTER)
    browser.expect("h1", DEFUSED)
    assert browser.all("h1 *") == browser.all("h1 bdi") and "ran" != browser.driver.title
    browser.driver.get(f"{page}/?owner=ana&room={room.name}")
    browser.expect(".list-summary", "1 mark")
    browser.driver.get(f"{page}/?room={room.name}&older_than=30d")
    browser.expect("h1", "No mark matches")

    for printed in [cluster.tickrec("marks", "--room", room.name), cluster.tickrec("show", mark)]:
        assert "<img" in printed.stdout and not set("\x1b\x07\u202e") & set(printed.stdout)


def test_a_filtered_list_shows_anothers_edit_and_does_not_overwrite_it(cluster, browser):
    room = Recorded(cluster, 100, 200, steps=300)
    browser.driver.get(f"{sign_in(browser, cluster)}/?room={room.name}&owner=none")
    mark = browser.attributes(".selected .note", "href")[0].split("/")[-1]
    cluster.tickrec("edit", mark, "--owner", "ravi")
    wait_until(lambda: browser.value(".selected .owner") == "ravi", "the row has the new owner")

    browser.press("s", "fixed")
    cluster.tickrec("edit", mark, "--status", "duplicate")
    browser.press(Keys.ENTER)
    browser.expect(".toast", "has set the status to 'duplicate'")
    wait_until(lambda: browser.value(".selected .status") == "duplicate", "the row has that status")
    assert cluster.json("show", mark)["facts"]["status"] == "duplicate"
    browser.press("3")
    wait_until(lambda: cluster.json("show", mark)["facts"]["status"] == "fixed", "it is overruled")


def test_showing_new_marks_keeps_the_selection(cluster, browser):
    room = Recorded(cluster, 100, 200, steps=300)
    browser.driver.get(f"{sign_in(browser, cluster)}/?room={room.name}&status=none")
    browser.find(".selected")
    browser.press("j")
    selected = browser.attributes(".selected .note", "href")
    cluster.tickrec("mark", room.session, "--step", 250)
    browser.click(".list-summary .primary")
    browser.expect(".list-summary", "3 marks")
    assert browser.attributes(".selected .note", "href") == selected

    browser.press("2")
    wait_until(lambda: cluster.json("marks", "--room", room.name, "--status", "fixing")["marks"],
               "it is saved")
    browser.press("r")
    browser.expect(".list-summary", "2 marks")
    assert not browser.all(".selected")


def test_a_step_is_shown_or_else_refused_by_name(cluster, browser):
    [mark] = Recorded(cluster, 300, steps=400).marks
    browser.driver.get(f"{sign_in(browser, cluster)}/marks/{mark}?step=99999")
    browser.expect(".mark-head .banner", "This mark has no step 99999")
    browser.driver.get(f"http://{cluster.gateways[0].http}/marks/{mark}")

    def go_to(typed):
        browser.find("input.step").send_keys(Keys.CONTROL, "a")
        browser.press(typed, Keys.ENTER)
    go_to("5,000")
    browser.expect(".toast", "This mark has no step 5000")
    shows_step(browser, 300)
    go_to("20")  # Before its window.
    shows_step(browser, 20)


def test_a_mark_that_is_opened_at_once_gains_its_aftermath(cluster, browser):
    page = sign_in(browser, cluster)
    room = cluster.room("--room", "fresh", "--steps", 9000, "--players", 1, "--mark", 30)
    room.wait_for("answer")
    room.signal(signal.SIGSTOP)
    browser.driver.get(f"{page}/marks/{mark_in(cluster, 'fresh')}")
    shows_step(browser, 30)
    room.signal(signal.SIGCONT)
    browser.find(f".track[aria-valuemax='{30 + AFTERMATH_STEPS}']")
    browser.press(Keys.END)
    shows_step(browser, 30 + AFTERMATH_STEPS)
    room.stop()


def test_the_page_says_when_its_gateway_is_gone_or_no_worker_is_up(make_cluster, browser):
    cluster = make_cluster(recorders=3, gateways=1)
    [gateway] = cluster.gateways
    page = sign_in(browser, cluster)
    browser.expect(".warnings", "No worker is up")
    browser.driver.get(page)
    browser.expect("h1", "No marks yet")
    gateway.signal(signal.SIGSTOP)
    browser.expect(".offline:not([hidden])", "This gateway does not answer")
    gateway.signal(signal.SIGCONT)
    browser.find(".offline[hidden]")
    gateway.kill()
    browser.expect(".offline:not([hidden])", "This gateway does not answer")


def mark_in(cluster, room):
    return wait_until(lambda: cluster.json("marks", "--room", room)["marks"], "a mark")[0]["id"]


def test_a_mark_on_an_unhashed_step_opens_there_with_its_whole_window(cluster, browser):
    page = sign_in(browser, cluster)
    cluster.spawn("synthetic-room-hooks", "--room", "busy", "--steps", 200, "--unpaced",
                  "--lead-steps", 90, "--lose-hash-at", "198,200", "--mark", 200)
    browser.driver.get(f"{page}/marks/{mark_in(cluster, 'busy')}")
    browser.expect(".banner", "no live hash for step 198")
    shows_step(browser, 200)
    browser.find(".track[aria-valuemin='110']")
    assert len(browser.attributes(".lane .unhashed", "title")) == 2


def test_a_gap_and_a_crash_are_shown(cluster, browser):
    page = sign_in(browser, cluster)
    cluster.spawn("synthetic-room-hooks", "--room", "torn", "--steps", 500, "--unpaced",
                  "--checkpoint-steps", 30, "--lose-log-at", 340, "--mark", 400)
    browser.driver.get(f"{page}/marks/{mark_in(cluster, 'torn')}")
    browser.expect(".banner", "less than was asked for")
    wait_until(lambda: "340" in browser.attributes(".lane .gap", "title")[0], "the gap is shown")
    shows_step(browser, 400)

    cluster.room("--room", "doomed", "--steps", 200, "--unpaced", "--crash-at", 100, "--players", 1)
    browser.driver.get(f"{page}/marks/{mark_in(cluster, 'doomed')}")
    browser.expect(".world .problem", "last finished step")
    shows_step(browser, 99)
    browser.expect(".actions tr", "input1100")  # Client 1's hundredth, in the step that crashed.
    browser.press(Keys.LEFT)
    browser.expect(".actions tr", "input199")


def test_a_link_outlives_its_patched_build_and_its_mark(cluster, browser):
    room = Recorded(cluster, 100, steps=200)
    link = f"{sign_in(browser, cluster)}/marks/{room.marks[0]}"
    browser.driver.get(f"{link}?build=abcd")
    shows_step(browser, 100)
    cluster.tickrec("release", room.marks[0])
    browser.driver.get(link)
    browser.expect(".notice", "It can be restored until")
    cluster.tickrec("release", room.marks[0], "--now", "--yes")
    browser.driver.get(link)
    browser.expect(".notice", "It has been purged")


def test_the_page_asks_for_a_token_and_shows_a_recorder_that_stops(make_cluster, browser):
    cluster = make_cluster(recorders=3, gateways=1)
    browser.driver.get(f"http://{cluster.gateways[0].http}/")
    browser.expect("h1", "Sign in")
    settings = cluster.tickrec("token", "ravi", "--dir", cluster.folder).stdout
    browser.find("form input").send_keys(settings.replace("\n", " "), Keys.ENTER)
    browser.expect(".account", "ravi")
    page = sign_in(browser, cluster)
    browser.expect(".figure", "3of 3 up")
    assert not re.search("NaN|undefined", browser.texts("main")[0])
    [mark] = Recorded(cluster, 100, steps=200).marks
    cluster.recorders[2].kill()
    browser.expect(".recorders tbody tr:first-child", "recorder-3silent")
    browser.expect(".figure", "of 2 GB")

    browser.driver.get(f"{page}/marks/{mark}")
    browser.expect(".world .problem", "No worker is up")
    browser.driver.get(f"{page}/marks/0000000000")
    browser.expect("h1", "This cannot be shown")
