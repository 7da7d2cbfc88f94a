"""What the page and the playable client show is true, or is marked as not yet known."""
import json
import re
import signal

import pytest
from selenium.webdriver import Keys

import test_web
from api_client import Client
from ashfall import start_room
from browser import sign_in
from duel import Desk, build, record_in
from harness import BUILD, DIFFERS, wait_until
from recordings import Recorded
from record.test_endings import Server
from test_web import compare, drive_and_press_f8, mark_in, shows_step, step_on_screen
from workshop import LUA_HOST, Workshop, edited, world
from workshop import mark_in as workshop_mark

browser, cluster, demo, game = test_web.browser, test_web.cluster, test_web.demo, test_web.game


def miller(variant):
    return BUILD / f"tests/rerun/miller_{variant}.so"


def open_mark(cluster, browser, mark, query=""):
    browser.driver.get(f"{sign_in(browser, cluster)}/marks/{mark}{query}")


def test_a_comparison_has_the_commands_verdict(cluster, browser, tmp_path):
    file = Desk(tmp_path).record("3000000", miller("original"), steps=3000).file
    mark = compare(cluster, browser, file, miller("early_change"))
    report = cluster.json("rerun", mark, "--build", miller("early_change"), code=DIFFERS)
    browser.expect(".difference .badge", report["verdict"])
    browser.expect(".difference .hint", "The patch was played from step 0")
    sent = wait_until(lambda: re.search(r"build=\w+", browser.driver.current_url), "it is sent")[0]
    open_mark(cluster, browser, mark, f"?{sent}&from=2900&to=3000")
    report = cluster.json("rerun", mark, "--build", miller("early_change"), "--from", 2900)
    browser.expect(".difference .badge", report["verdict"])
    browser.expect(".difference .hint", "Grafted onto the recorded world, and judged by hashes")
    whole = cluster.tickrec("rerun", mark, "--build", miller("early_change"), "--from", 0,
                            code=DIFFERS)
    browser.click(".earlier button")
    browser.expect(".earlier pre", whole.stdout.splitlines()[0])
    assert browser.texts(".difference .badge") == [report["verdict"]]


@pytest.mark.parametrize("steps, health", [("&from=0&to=1200", 100), ("", 100),
                                           ("&from=900&to=1200", 90)])
def test_a_comparison_shows_the_play_that_its_verdict_is_of(cluster, browser, tmp_path, steps,
                                                            health):
    shop, source = Workshop(tmp_path), world("int health = 100;", "if (n == 50) health -= 10;")
    game, patch = shop.build_all(source, edited(source, "-= 10", "-= 0"))
    mark, api = workshop_mark(cluster, game, 1200), Client(cluster)
    api.connection.request("POST", f"/api/v1/marks/{mark}/rerun/report?{steps}", patch.read_bytes(),
                           {"Authorization": f"Bearer {api.token}"})
    report = json.load(api.connection.getresponse())
    assert (report["verdict"] == "identical") == (health == 90)
    open_mark(cluster, browser, mark, f"?build={report['build']}&step=1100&path=health{steps}")
    wait_until(lambda: f"value 90 {health}" in " ".join(browser.find("body").text.split()),
               "both values are shown")


@pytest.mark.parametrize("changed_step", [5000, 8950])
def test_moving_about_never_changes_a_verdict(cluster, browser, tmp_path, changed_step):
    source = world("int health = 100;", f"if (n == {changed_step}) health -= 10;")
    game, patch = Workshop(tmp_path).build_all(source, edited(source, "-= 10", "-= 20"))
    mark = workshop_mark(cluster, game, 9000, lead=9000)
    verdict = [f"First difference: step {changed_step}"]
    open_mark(cluster, browser, mark, "?step=100")
    shows_step(browser, 100)
    browser.find("input[type=file]").send_keys(str(patch))
    shows_step(browser, changed_step)
    assert browser.texts(".difference h2") == verdict
    for move in lambda: browser.press("m"), lambda: browser.click(".stretches a:first-child"):
        before = step_on_screen(browser)
        move()
        wait_until(lambda: step_on_screen(browser) != before, "it has moved")
        assert browser.texts(".difference h2") == verdict
        assert "from=" not in browser.driver.current_url


def test_a_comparison_leaves_out_the_aftermath_as_the_command_does(cluster, browser):
    server = Server(cluster, "original", "play", 105, "press", "ana", "early", "play", 200)
    mark = server.program.wait_for("answer")[0]["mark"]
    server.program.wait_for("done")
    server.program.stop()
    pressed = cluster.json("rerun", mark, "--build", build("fixed"))  # It differs from step 112.
    open_mark(cluster, browser, mark)
    browser.find(".track[aria-valuemax='200']")
    browser.find("input[type=file]").send_keys(str(build("fixed")))
    browser.expect(".difference .badge", pressed["verdict"])
    assert "from=" not in browser.driver.current_url


def test_lists_tables_messages_and_untried_steps_are_shown_as_they_are(cluster, browser, tmp_path):
    source = edited(LUA_HOST, "  lua_State* lua", "int* cells = new int[5000](); lua_State* lua",
                    "    lua_getglobal(", '    tickrec::send_message(TICKREC_EVERY_CLIENT, "hi");\n'
                    "    if (n == 90) cells[0] = 1;\n    lua_getglobal(")
    script = "legend = {['#'] = 'stone', water = 'deep'} function on_step() end"
    workshop = Workshop(tmp_path)
    game, patch = workshop.build_all(source, edited(source, "= 1;", "= 2;"), script=script)
    mark = workshop_mark(cluster, game, 100, lead=50)
    open_mark(cluster, browser, mark, "?path=lua.legend")
    browser.expect(".values", "deep")
    open_mark(cluster, browser, mark)
    browser.expect(".values tr[data-path='cells']", "5000]")
    browser.click(".actions .tab + .tab")
    browser.expect(".actions td", "everyone")
    browser.find("input[type=file]").send_keys(str(patch))
    browser.expect(".difference h2", "step 90")
    assert not [text for text in browser.texts(".difference") if "undefined" in text]


def test_links_lead_to_the_earlier_and_later_steps_of_a_long_mark(cluster, browser, tmp_path):
    game = Workshop(tmp_path).build(world("int sum = 0;", "sum += 1;"))
    mark = workshop_mark(cluster, game, 9000, lead=9000)
    open_mark(cluster, browser, mark, "?step=4500")
    shows_step(browser, 4500)
    for link, edge, beyond in [("first", "min", -1), ("last", "max", 1)]:
        wait_until(lambda: browser.texts(".stretches a") == ["← Earlier", "Later →"], "both links")
        step = int(browser.attributes(".track", f"aria-value{edge}")[0]) + beyond
        browser.click(f".stretches a:{link}-child")
        shows_step(browser, step)
        open_mark(cluster, browser, mark, "?step=4500")
        shows_step(browser, 4500)


def test_a_patch_that_crashed_shows_no_values_for_later_steps(cluster, browser, tmp_path):
    compare(cluster, browser, Desk(tmp_path).record().file, build("crashing"))
    browser.find(".difference")
    browser.press(Keys.END)
    browser.expect(".inspector .hint", "Patched: it stopped after step 149")
    assert set(browser.texts(".values td:nth-child(3)")) == {"–"}


def compare_with_a_call_in_step_80(cluster, browser, folder, *edits):
    source = world("int hp = 100, ends[2] = {};", "if (n == 70) hp = 1; if (n == 80) hp += 0;",
                   headers=["unistd.h"])
    workshop = Workshop(folder)
    game, patch = workshop.build_all(source, edited(source, "+= 0", "+= pipe(ends)", *edits))
    compare(cluster, browser, workshop.play(game, 100, lead=50), patch)


def test_a_patch_that_calls_what_no_room_records_is_explained(cluster, browser, tmp_path):
    compare_with_a_call_in_step_80(cluster, browser, tmp_path)
    browser.expect(".difference .badge", "inconclusive")
    browser.expect(".difference .banner", "calls pipe")
    shows_step(browser, 100)


def test_a_patch_is_shown_as_far_as_such_a_call(cluster, browser, tmp_path):
    compare_with_a_call_in_step_80(cluster, browser, tmp_path, "hp = 1;", "hp = 777;")
    browser.expect(".difference h2", "step 70")
    browser.expect(".difference .hint", "Cut short in step 80")
    browser.expect(".values td:nth-child(3)", "777")
    browser.press(Keys.END)
    browser.expect(".inspector .hint", "Patched: it stopped after step 79")


def test_values_are_never_shown_under_another_path_or_step(make_cluster, browser):
    cluster = make_cluster(recorders=3, gateways=1, workers=1)
    open_mark(cluster, browser, record_in(cluster).mark, "?path=fighters[0]")
    shows_step(browser, 200)
    browser.expect(".values tr", "health")
    cluster.workers[0].signal(signal.SIGSTOP)
    browser.press(Keys.LEFT)
    assert len(browser.all(".behind")) == 2
    browser.press("/", "fighters[1]", Keys.ENTER)
    assert not browser.all(".values tr")

    cluster.workers[0].kill()
    browser.find(".values .problem")
    assert not browser.all(".actions tr") and not browser.all(".inspector .badge")
    cluster.workers[0].start()
    browser.find(".inspector[data-step='199']")
    browser.expect(".values tr", "health")


def test_an_edit_looks_unsaved_until_it_is_saved(make_cluster, browser):
    cluster = make_cluster(recorders=3, gateways=1)
    [mark] = Recorded(cluster, 100, steps=200).marks
    browser.driver.get(sign_in(browser, cluster))
    browser.find(".mark-row.selected")
    cluster.gateways[0].signal(signal.SIGSTOP)
    browser.press("a", "2")
    assert len(browser.all(".facts .unsaved")) == 2
    assert not browser.driver.execute_script(
        "return dispatchEvent(new Event('beforeunload', {cancelable: true}))")
    cluster.gateways[0].signal(signal.SIGCONT)
    wait_until(lambda: not browser.all(".facts .unsaved"), "both are answered")
    assert cluster.json("show", mark)["facts"] == {"owner": "ana", "status": "fixing"}


def test_with_three_machines_silent_the_page_edits(make_cluster, browser):
    cluster = make_cluster(recorders=6, gateways=1)
    [mark] = Recorded(cluster, 100, steps=200).marks
    strangers = [cluster.add("recorder").start() for _ in range(3)]
    cluster.recorders += strangers
    cluster.wait_ready()
    wait_until(lambda: len(cluster.json("status")["ledger"]["keepers"]) == 9, "all are keepers")
    for recorder in strangers:
        recorder.kill()
    wait_until(lambda: cluster.json("status")["silent_recorders"] == 3, "they are missed")
    browser.driver.get(sign_in(browser, cluster))
    browser.find(".mark-row.selected")
    browser.press("a", "2")
    wait_until(lambda: cluster.json("show", mark)["facts"] == {"owner": "ana", "status": "fixing"},
               "both are saved")

    browser.press("s", "fixed")
    cluster.tickrec("edit", mark, "--status", "duplicate")
    browser.press(Keys.ENTER)
    browser.expect(".toast", "has set the status to 'duplicate'")


def test_with_half_the_machines_silent_the_page_says_what_it_cannot_know(make_cluster, browser):
    cluster = make_cluster(recorders=6, gateways=1)
    [mark] = Recorded(cluster, 100, steps=200).marks
    wait_until(lambda: len(cluster.json("status")["ledger"]["keepers"]) >= 5, "it has keepers")
    browser.driver.get(sign_in(browser, cluster))
    browser.find(".mark-row.selected")
    for recorder in cluster.recorders[:3]:
        recorder.kill()
    browser.expect(".list-summary .badge", "edits and releases may be")
    browser.press("a")
    browser.expect(".toast", "The owner may not be saved")
    assert "othing was changed" not in " ".join(browser.texts(".toast"))
    assert browser.value(".facts .owner") == ""

    for recorder in cluster.recorders[:3]:
        recorder.start()
    wait_until(lambda: not browser.all(".list-summary .badge"), "the list is confirmed")
    browser.press("2")
    wait_until(lambda: cluster.json("show", mark)["facts"].get("status") == "fixing", "it is saved")


def test_a_released_mark_comes_back_whole(cluster, browser):
    [mark] = Recorded(cluster, 100, steps=200, note="keep me").marks
    cluster.tickrec("edit", mark, "--owner", "bo")
    open_mark(cluster, browser, mark)
    browser.click("button.release")
    browser.expect(".notice", "It can be restored until")
    assert cluster.json("marks", "--state", "released", "--owner", "bo")["marks"][0]["id"] == mark
    browser.click("button.restore")
    shows_step(browser, 100)
    assert (browser.texts("h1"), browser.value(".facts .owner")) == (["keep me"], "bo")


def test_keys_act_on_the_row_that_has_the_focus_and_on_no_earlier_search(cluster, browser):
    room = Recorded(cluster, 100, 150, steps=200)
    browser.driver.get(f"{sign_in(browser, cluster)}/?room={room.name}")
    wait_until(lambda: len(browser.all(".mark-row")) == 2, "both are listed")
    # A page gets no focus events until it has the focus itself. One script sees no redrawing.
    wait_until(lambda: browser.driver.execute_script("return document.hasFocus()"), "it has focus")
    assert "selected" in browser.driver.execute_script("""
        const row = document.querySelectorAll('.mark-row')[1];
        row.querySelector('.ticket').focus();
        return row.className;""")

    browser.press(Keys.ESCAPE, "/", "no such mark", Keys.ENTER, Keys.ENTER)
    browser.expect("main", "No mark matches")


def test_the_lists_count_follows_the_cluster(cluster, browser):
    room = Recorded(cluster, 100, 150, steps=200)
    browser.driver.get(f"{sign_in(browser, cluster)}/?room={room.name}")
    browser.expect(".list-summary strong", "2 marks")
    cluster.tickrec("release", room.marks[0], "--yes")
    browser.expect(".list-summary strong", "1 mark")


def test_a_tab_follows_another_that_signs_out_or_in(cluster, browser):
    page, first = sign_in(browser, cluster), browser.driver.current_window_handle
    browser.driver.switch_to.new_window("tab")
    sign_in(browser, cluster, "ben")
    second = browser.driver.current_window_handle
    browser.driver.switch_to.window(first)
    browser.expect(".account", "ben")
    browser.click(".account button")
    browser.driver.switch_to.window(second)
    browser.expect("h1", "Sign in")
    assert browser.driver.current_url.startswith(page)


def test_offered_commands_work_as_they_are(cluster, browser):
    cluster.room("--room", "fallen", "--steps", 200, "--unpaced", "--crash-at", 100, "--players", 1)
    open_mark(cluster, browser, mark_in(cluster, "fallen"))
    browser.expect(".command code", "--step 99")
    browser.press("/", "ai::it's", Keys.ENTER)
    browser.expect(".command code", "--step 99 'ai::it'\\''s'")


def test_the_link_to_a_new_mark_holds_no_token(demo, browser):
    browser.driver.get(demo.game)
    browser.press("maya", Keys.ENTER)
    drive_and_press_f8(browser, "look")
    assert "token" not in browser.attributes(".saved a", "href")[0]


def test_that_link_signs_nobody_else_out(demo, browser):
    browser.driver.get(re.search(r"Marks: +(\S+)", demo.output.read_text())[1])
    signed_in = wait_until(lambda: browser.texts(".account")[0], "someone is signed in")
    browser.driver.get(demo.game)
    browser.press("maya", Keys.ENTER)
    drive_and_press_f8(browser, "look")
    browser.click(".saved a")
    wait_until(lambda: len(browser.driver.window_handles) == 2, "the link opens")
    browser.driver.close()
    browser.driver.switch_to.window(browser.driver.window_handles[0])
    browser.expect("h1", "look")
    assert browser.texts(".account") == [signed_in] and "token" not in demo.game


def test_a_press_is_not_saved_in_the_rooms_next_session(cluster, game, browser):
    browser.press(Keys.F8, "in the first room")
    game.kill()
    second = start_room(cluster, port=game.port)
    try:
        step = int(browser.texts("#question")[0].split()[-1].rstrip("?"))
        second.wait_for("step", step + 1)
        browser.press(Keys.ENTER)
        browser.expect("#reports p", f"step {step} of session {game.session}")
        wait_until(lambda: step_on_screen(browser) != step, "the new room is shown")
    finally:
        second.kill()
