"""The web page and Ashfall's browser client, in headless Chromium."""
import http.client
import re
from urllib.parse import urlsplit

import pytest
from selenium.webdriver import Keys

from ashfall import BUILDS, play_until, start_bots, start_room
from browser import Browser, sign_in
from harness import BUILD, SOURCE, Cluster, Program, clean_environment, run, wait_until
from recordings import Recorded, wait_until_kept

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
    cluster = Cluster(tmp_path_factory.mktemp("web") / "cluster", workers=1)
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
    joined = step_on_screen(browser)
    browser.actions().key_down("w").key_down(" ").perform()
    wait_until(lambda: step_on_screen(browser) > joined + 60, "two seconds are played")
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


def test_a_patched_build_opens_at_its_first_difference(cluster, browser):
    room = start_room(cluster, "--fast", "--first-storm-s", 4)
    start_bots(cluster, room, "--players", 8, "--complain", "none")
    play_until(room, 300)
    room.stop()
    wait_until_kept(cluster, room.session, 300)
    mark = cluster.json("mark", room.session, "--step", 300)["id"]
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
        browser.expect(".values .differs", "shield_steps" + field["original"] + field["patched"])
        wait_until(lambda: f"step={step}" in browser.driver.current_url, "the step has its link")
        browser.driver.refresh()

    browser.click(".values .differs")
    browser.expect(".history tr", f"{step}{field['original']}")
    browser.press(Keys.SPACE)
    wait_until(lambda: step_on_screen(browser) > step + 5, "it plays")


def test_marks_are_triaged_by_keyboard_and_their_text_stays_text(cluster, browser):
    Recorded(cluster, 100, steps=200)  # Its going from the list shows that the search is done.
    room = Recorded(cluster, 100, 200, 300, steps=400, note=HOSTILE)
    page = sign_in(browser, cluster)
    browser.driver.get(page)
    browser.find(".mark-row")
    browser.press("/", room.name, Keys.ENTER)
    wait_until(lambda: browser.texts(".note") == [DEFUSED] * 3, "the search is done")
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


def mark_in(cluster, room):
    return wait_until(lambda: cluster.json("marks", "--room", room)["marks"], "a mark")[0]["id"]


def test_a_gap_and_a_crash_are_shown(cluster, browser):
    page = sign_in(browser, cluster)
    cluster.spawn("synthetic-room-hooks", "--room", "torn", "--steps", 500, "--unpaced",
                  "--checkpoint-steps", 30, "--lose-log-at", 340, "--mark", 400)
    browser.driver.get(f"{page}/marks/{mark_in(cluster, 'torn')}")
    browser.expect(".banner", "less than was asked for")
    assert "340" in browser.attributes(".lane .gap", "title")[0]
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
    cluster.tickrec("release", room.marks[0], "--gateways", cluster.gateways[0].listen)
    browser.driver.get(link)
    browser.expect(".notice pre", f"tickrec mark {room.session} --step 100")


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
