"""The page shows no failure as a value, and no old state as the present one."""
import json
from contextlib import contextmanager
from urllib.parse import parse_qs

from selenium.webdriver import Keys

import test_web
from api_client import Client
from browser import sign_in
from harness import wait_until
from recordings import Recorded
from test_web import shows_step
from test_web_truth import open_mark
from workshop import Workshop, edited, mark_in, world

browser, cluster = test_web.browser, test_web.cluster

# The page's changes are sent only once the test calls send().
HOLD_CHANGES = """
const [real, sent] = [window.fetch, new Promise((resolve) => (window.send = resolve))];
window.fetch = async (url, init) => {
    if (init?.method === "PATCH") await sent;
    return real(url, init);
};"""

OUT_OF_REACH = """
return [...document.querySelectorAll("header :is(a, button, input), .mark-row :is(input, code)")]
    .filter((one) => one.getBoundingClientRect().right > Math.min(
        innerWidth, (one.closest(".panel") ?? document.body).getBoundingClientRect().right))
    .map((one) => one.outerHTML);"""


@contextmanager
def window_of(browser, width):
    browser.driver.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", {
        "width": width, "height": 800, "deviceScaleFactor": 1, "mobile": False})
    try:
        yield
    finally:
        browser.driver.execute_cdp_cmd("Emulation.clearDeviceMetricsOverride", {})


def open_list(cluster, browser, *steps):
    room = Recorded(cluster, *steps, steps=200)
    browser.driver.get(f"{sign_in(browser, cluster)}/?room={room.name}")
    wait_until(lambda: len(browser.all(".mark-row")) == len(steps), "all are listed")
    return room.marks


def patched_mark(cluster, folder):
    """Returns a mark, and the id of a build that differs only before its window."""
    source = world("int health = 100;", "if (n == 50) health -= 10;")
    game, patch = Workshop(folder).build_all(source, edited(source, "-= 10", "-= 0"))
    mark, api = mark_in(cluster, game, 1200), Client(cluster)
    api.connection.request("POST", f"/api/v1/marks/{mark}/rerun/report", patch.read_bytes(),
                           {"Authorization": f"Bearer {api.token}"})
    return mark, json.load(api.connection.getresponse())["build"]


def test_a_build_that_is_gone_is_no_difference(make_cluster, browser, tmp_path):
    cluster = make_cluster(recorders=3, gateways=1, workers=1)
    mark, build = patched_mark(cluster, tmp_path)
    open_mark(cluster, browser, mark, f"?build={build}&step=1100")
    shows_step(browser, 1100)
    for server in cluster.workers[0], cluster.gateways[0]:
        server.kill()
    cluster.gateways[0].start()
    cluster.workers[0].start()
    browser.press("/", "health", Keys.ENTER)
    browser.expect(".values .problem", "no longer has that build")


def test_a_link_may_name_only_the_first_step(cluster, browser, tmp_path):
    mark, build = patched_mark(cluster, tmp_path)
    open_mark(cluster, browser, mark, f"?build={build}&from=0")
    browser.expect(".difference h2", "step 50")


def test_a_history_names_its_steps(cluster, browser, tmp_path):
    game = Workshop(tmp_path).build(world("int sum = 0;", "sum += 1;"))
    open_mark(cluster, browser, mark_in(cluster, game, 100, lead=50), "?path=sum")
    browser.expect(".history .covered", "100")


def test_groups_and_tags_follow_the_cluster(cluster, browser):
    room = Recorded(cluster, 100, 150, steps=200)
    one, two = room.marks
    browser.driver.get(f"{sign_in(browser, cluster)}/?group=true&room={room.name}")
    browser.find(".mark-row")
    cluster.tickrec("edit", one, "--duplicate-of", two, "--add-tag", "late")
    browser.expect(".mark-row .tag", "late")
    browser.expect(".list-summary button", "Show new groups")


def test_the_page_follows_a_mark_through_the_bin(cluster, browser):
    room = Recorded(cluster, 100, steps=200)
    [mark] = room.marks
    open_mark(cluster, browser, mark)
    release = browser.find("button.release")
    cluster.tickrec("release", mark)
    wait_until(lambda: not release.is_displayed(), "it is no longer offered")
    browser.driver.refresh()
    browser.expect(".notice", "It can be restored")
    cluster.tickrec("release", mark, "--now", "--yes")
    browser.expect(".notice", "It has been purged")
    browser.driver.get(f"{sign_in(browser, cluster)}/?state=released&id={mark}")
    browser.expect(".mark-row .badges", "purged")
    assert not browser.all(".mark-row input:enabled")


def test_an_edit_that_follows_a_refused_one_is_not_stored(cluster, browser):
    [mark] = open_list(cluster, browser, 100)
    browser.driver.execute_script(HOLD_CHANGES)
    browser.press("5", "5")
    cluster.tickrec("edit", mark, "--status", "open")
    browser.driver.execute_script("send()")
    wait_until(lambda: not browser.all(".unsaved"), "both are answered")
    assert cluster.json("show", mark)["facts"]["status"] == "open"


def test_a_release_waits_for_the_users_own_edit(cluster, browser):
    [mark] = Recorded(cluster, 100, steps=200).marks
    open_mark(cluster, browser, mark)
    browser.find("button.release")
    browser.driver.execute_script(HOLD_CHANGES)
    browser.press("s", "fixed")
    browser.click("button.release")
    browser.driver.execute_script("send()")
    browser.expect(".notice", "It can be restored")
    [found] = cluster.json("marks", "--state", "released", "--id", mark)["marks"]
    assert found["facts"]["status"] == "fixed"


def test_an_unsaved_edit_keeps_its_border_in_another_row(cluster, browser):
    open_list(cluster, browser, 100, 150)
    browser.driver.execute_script(HOLD_CHANGES)
    browser.press("2", "j")
    assert browser.find(".unsaved").value_of_css_property("border-top-color") != "rgba(0, 0, 0, 0)"


def test_a_bad_token_is_refused_and_replaces_no_good_one(cluster, browser):
    page = sign_in(browser, cluster)
    browser.driver.get(f"{page}/#token=tickrec1-bad")
    browser.expect(".account", "ana")
    browser.click(".account button")
    browser.find("input[type=password]").send_keys("ключ", Keys.ENTER)
    browser.find(".notice .problem")


def test_the_lists_address_takes_the_apis_parameters(cluster, browser):
    open_list(cluster, browser, 100)
    here = browser.driver.current_url
    browser.driver.get(f"{here}&group=false")
    browser.find(".mark-row")
    browser.driver.get(f"{here}&short_without=nobody")
    browser.find("input[name=short_without]")


def test_each_refused_edit_has_a_message(cluster, browser):
    marks = open_list(cluster, browser, 100, 150)
    browser.driver.execute_script(HOLD_CHANGES)
    browser.press("5", "j", "5")
    for mark in marks:
        cluster.tickrec("edit", mark, "--status", "open")
    browser.driver.execute_script("send()")
    wait_until(lambda: not browser.all(".unsaved"), "both are answered")
    assert sorted(text.split(": The status was not saved")[0] for text in browser.texts(".toast")
                  ) == sorted(f"Mark {mark[:10]}" for mark in marks)


def test_a_duplicate_that_is_opened_again_leaves_its_group(cluster):
    room = Recorded(cluster, 100, 150, steps=200)
    one, two = room.marks
    listing = "marks", "--room", room.name, "--group"
    before = cluster.json(*listing)["groups"]
    cluster.tickrec("edit", one, "--duplicate-of", two)
    cluster.tickrec("edit", one, "--status", "open")
    assert cluster.json(*listing)["groups"] == before


def test_a_note_shows_at_a_phones_width(cluster, browser):
    open_list(cluster, browser, 100)
    with window_of(browser, 390):
        assert browser.find(".mark-row .note").size["width"] > 50
        assert browser.driver.execute_script(OUT_OF_REACH) == []


def test_an_empty_build_is_refused_in_plain_words(cluster, browser, tmp_path):
    [mark] = Recorded(cluster, 100, steps=200).marks
    open_mark(cluster, browser, mark)
    (tmp_path / "empty.so").touch()
    browser.find("input[type=file]").send_keys(str(tmp_path / "empty.so"))
    assert "GET" not in wait_until(lambda: browser.texts(".toast, .problem"), "it is refused")[0]


def test_blames_answer_is_there_after_going_back(cluster, browser, tmp_path):
    game = Workshop(tmp_path).build(world("int sum = 0;", "sum += 1;"))
    open_mark(cluster, browser, mark_in(cluster, game, 100, lead=50), "?path=sum")
    browser.click(".blame:not([hidden]) > button")
    browser.find(".blame .write")
    browser.click(".brand")
    browser.find(".mark-row")
    browser.driver.back()
    browser.find(".blame:not([hidden])")
    assert browser.all(".blame h3")


def test_a_comparison_made_afresh_shows_its_own_writes_and_fits_any_window(
        cluster, browser, tmp_path):
    source = world("int killed = 0;", "killed += n % 100 == 0;", "/**/")
    game, patch = Workshop(tmp_path).build_all(source, edited(
        source, "/**/", "int g_calls;",
        "killed +=", "if (++g_calls == 130) killed += 7; killed +="))
    mark = mark_in(cluster, game, 1200)
    open_mark(cluster, browser, mark)
    browser.find("input[type=file]").send_keys(str(patch))
    browser.find("button.afresh")
    for width in 1280, 390:
        with window_of(browser, width):
            assert browser.driver.execute_script(OUT_OF_REACH) == []
    browser.click("button.afresh")
    browser.expect(".difference h2", "step 1030")
    page, query = browser.driver.current_url.split("?")
    here = f"{page}?build={parse_qs(query)['build'][0]}&afresh=1"
    for step, path, change in [(1030, "killed", "Step 1030: 10 → 17"),
                               (1150, "killed", "Step 1100: 17 → 18"),
                               (1150, "g_calls", "Step 1150: 249 → 250")]:
        browser.driver.get(f"{here}&step={step}&path={path}")
        browser.click(".blame:not([hidden]) > button")
        patched = ".blame > div > :last-child"
        browser.expect(f"{patched} .change", change)
        assert path == "g_calls" or "game.cpp" in browser.texts(f"{patched} .culprit")[0]


def test_a_release_whose_answers_are_all_lost_is_not_doubted(cluster, browser):
    [mark] = Recorded(cluster, 100, steps=200).marks
    open_mark(cluster, browser, mark)
    browser.driver.execute_script("""
        const real = fetch;
        window.fetch = async (address, init) => {
          const answer = await real(address, init);
          if (init?.method === "DELETE") throw new TypeError("lost");
          return answer;
        }""")
    browser.click("button.release")
    browser.expect(".notice", "This mark was released")
    assert browser.texts(".toast") == []


def test_a_ticket_cannot_reverse_its_text(cluster, browser):
    [mark] = open_list(cluster, browser, 100)
    cluster.tickrec("edit", mark, "--ticket", "bug\u202e21")
    wait_until(lambda: browser.value(".facts .ticket") == r"bug\u202e21", "it is spelt out")


def test_marks_that_move_up_from_the_next_page_are_not_called_new(cluster, browser):
    room = Recorded(cluster, 100, 120, 140, steps=200)
    sign_in(browser, cluster)
    browser.driver.execute_script("""
        const real = fetch;
        window.fetch = (address, init) => real(address.replace("limit=200", "limit=2"), init);
        history.pushState(null, "", arguments[0]);
        dispatchEvent(new Event("popstate"));""", f"/?room={room.name}")
    browser.expect(".list-summary", "2 on this page")
    cluster.tickrec("release", cluster.json("marks", "--room", room.name)["marks"][0]["id"])
    browser.expect(".list-summary button", "Show 1 older mark")
    browser.expect(".list-summary", "1 on this page")


def test_a_monitors_token_locks_nobody_out(cluster, browser):
    page = sign_in(browser, cluster)
    token = cluster.json("token", "scraper", "--role=monitor", "--dir", cluster.folder)["token"]
    browser.driver.get(f"{page}/#token={token}")
    browser.expect(".account", "ana")
    browser.click(".account button")
    browser.find("input[type=password]").send_keys(token, Keys.ENTER)
    browser.find("form.notice .problem")


def test_a_comparison_is_made_anew_after_a_widening(cluster, browser, tmp_path):
    mark, build = patched_mark(cluster, tmp_path)
    open_mark(cluster, browser, mark, f"?build={build}")
    browser.expect(".difference .compared", "1200")
    browser.driver.execute_script("""
        const real = fetch;
        window.fetch = (address, init) => {
          window.isAsked ||= address.includes("/rerun/report");
          return real(address, init);
        }""")
    browser.click(".brand")
    browser.find(".mark-row")
    cluster.tickrec("mark", mark, "--before=20s")
    browser.driver.back()
    browser.find(".difference")
    assert browser.driver.execute_script("return window.isAsked")
