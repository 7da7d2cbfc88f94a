"""The list loses no edit, hides no mark, and fits its window."""
import signal

from selenium.webdriver import Keys

import test_web
from browser import sign_in
from harness import wait_until
from recordings import Recorded
from test_web_present import open_list, window_of

browser, cluster = test_web.browser, test_web.cluster

CUT_OFF = """
return [...document.querySelectorAll(arguments[0])].filter((one) => {
    const {right} = one.getBoundingClientRect();
    for (let holder = one; (holder = holder.parentElement); ) {
        const isClipping = getComputedStyle(holder).overflowX !== "visible";
        if (isClipping && right > holder.getBoundingClientRect().right + 1) return true;
    }
    return right > innerWidth;
}).map((one) => one.outerHTML);"""


def test_a_key_does_not_replace_an_edit_that_was_made_out_of_sight(cluster, browser):
    open_list(cluster, browser, 100)
    mark = browser.attributes(".selected .note", "href")[0].split("/")[-1]

    def edit_out_of_sight(owner):
        browser.driver.execute_script("document.body.style.height = '5000px'; scrollTo(0, 3000)")
        cluster.tickrec("edit", mark, "--owner", owner)
        wait_until(lambda: browser.value(".selected .owner") == owner, "the page has heard of it")
    edit_out_of_sight("ravi")
    browser.press("a")
    wait_until(lambda: not browser.all(".unsaved"), "it is answered")
    assert cluster.json("show", mark)["facts"]["owner"] == "ravi"
    browser.expect(".toast", "ravi")

    edit_out_of_sight("bo")
    browser.driver.execute_async_script(
        "addEventListener('scroll', () => arguments[0](), {once: true}); scrollTo(0, 0)")
    browser.press("a")
    wait_until(lambda: cluster.json("show", mark)["facts"]["owner"] == "ana", "it is overruled")


def test_each_mark_in_the_bin_stands_under_its_own_date(cluster, browser):
    room = Recorded(cluster, 100, 150, steps=200)
    for mark in reversed(room.marks):
        cluster.tickrec("release", mark)
    browser.driver.get(f"{sign_in(browser, cluster)}/?room={room.name}&state=released")
    wait_until(lambda: len(browser.all(".mark-row")) == 2, "both are listed")
    browser.driver.execute_script("""
        const real = fetch;
        window.fetch = async (url, init) => {
            const answer = await real(url, init);
            if (!url.includes("/marks?")) return answer;
            const list = await answer.json();
            list.marks[0].made_unix_ms -= 2 * 86400e3;
            return new Response(JSON.stringify(list));
        };
        document.querySelector(".groups").remove();""")
    browser.press("r")
    browser.find(".group")
    assert len(set(browser.texts(".group > header"))) == 2


def test_a_search_that_has_no_answer_yet_shows_no_other_searchs_rows(cluster, browser):
    open_list(cluster, browser, 100)
    cluster.gateways[0].signal(signal.SIGSTOP)
    try:
        browser.press("/", "no such words", Keys.ENTER)
        browser.expect(".loading", "Searching")
        assert not browser.all(".mark-row")
    finally:
        cluster.gateways[0].signal(signal.SIGCONT)
    browser.expect(".notice", "No mark matches")


def test_a_typed_ticket_outlives_an_edit_that_fails(cluster, browser):
    [mark] = open_list(cluster, browser, 100)
    browser.driver.execute_script("""
        const real = fetch;
        window.fetch = (url, init) => init?.method === "PATCH" && !window.isMended
            ? Promise.reject(new TypeError("down")) : real(url, init);""")
    browser.press("t", "BUG-17", Keys.ENTER)
    browser.expect(".toast", "The ticket may not be saved")
    assert browser.value(".ticket.unsaved") == "BUG-17"
    browser.driver.execute_script("window.isMended = true")
    browser.press("t", Keys.ENTER)
    wait_until(lambda: not browser.all(".unsaved"), "it is sent again")
    assert cluster.json("show", mark)["facts"]["ticket"] == "BUG-17"

    browser.press("t", "BUG-18")
    cluster.tickrec("edit", mark, "--ticket", "BUG-19")
    browser.press(Keys.ENTER)
    browser.expect(".toast", "You typed: BUG-18")


def test_a_search_takes_a_wide_space_and_a_few_digits_of_an_id(cluster, browser):
    [mark] = Recorded(cluster, 100, steps=200, note="敵が 急に 無敵").marks
    page = sign_in(browser, cluster)
    for text in "無敵\u3000敵が", mark[:6], f"{mark[:6].upper()}&group=true":
        browser.driver.get(f"{page}/?text={text}")
        browser.find("[aria-busy=false]")
        assert mark[:10] in browser.texts(".mark-row code")


def test_a_released_mark_is_found_and_restored_from_the_list(cluster, browser):
    [mark] = Recorded(cluster, 100, steps=200).marks
    cluster.tickrec("release", mark)
    browser.driver.get(f"{sign_in(browser, cluster)}/?text={mark}")
    browser.click(".notice a.bin")
    browser.click(".mark-row button.restore")
    browser.expect(".notice", "No mark matches")
    assert cluster.json("show", mark)["state"] != "released"


def test_tags_and_columns_are_not_cut_off(cluster, browser):
    [mark] = open_list(cluster, browser, 100)
    tags = [word for number in range(6) for word in ("--add-tag", f"a-rather-long-tag-{number}")]
    cluster.tickrec("edit", mark, *tags)
    browser.expect(".mark-row .tag", "tag-5")
    with window_of(browser, 1280):
        assert browser.driver.execute_script(CUT_OFF, ".mark-row .tag") == []
    browser.click("nav a + a")
    browser.find(".recorders td")
    for width in 360, 800, 1280:
        with window_of(browser, width):
            assert browser.driver.execute_script(CUT_OFF, ".card, .recorders :is(td, input)") == []


def test_the_button_for_new_marks_keeps_the_focus(cluster, browser):
    room = Recorded(cluster, 100, steps=200)
    browser.driver.get(f"{sign_in(browser, cluster)}/?room={room.name}")
    browser.find(".mark-row")
    cluster.tickrec("mark", room.session, "--step", 150)
    browser.expect(".list-summary .primary", "Show 1 new mark")
    browser.driver.execute_script("document.querySelector('.list-summary .primary').focus()")
    cluster.tickrec("mark", room.session, "--step", 190)
    browser.expect(".list-summary .primary", "Show 2 new marks")
    assert browser.all(".list-summary .primary:focus")
