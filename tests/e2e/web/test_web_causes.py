"""The page says what wrote a value, as `blame` does, and groups marks by bug."""
import pytest
from selenium.webdriver import Keys

import test_web
from api_client import Client
from browser import sign_in
from cluster.test_sweep import wait_for_steps, wait_for_workers
from harness import CHECK_FAILED, wait_until
from test_web import GAMES, shows_step
from test_web_truth import open_mark
from workshop import Workshop, edited, mark_in, serve, world

browser, cluster = test_web.browser, test_web.cluster

GAME = world("int hp = 100, still = 7; std::string name = \"ann\"; "
             "std::forward_list<int> chain{1, 2, 3};", """
    if (n == 60 || n == 80) hurt(hp);
    if (n == 70) name = "<b>bob</b>";
    if (n == 90) chain.insert_after(chain.begin(), 9);""",
             "[[gnu::noipa]] void hurt(int& hp) { hp -= 10; }", ["forward_list", "string"])
LINE = GAME[:GAME.index("hp -= 10")].count("\n") + 1


@pytest.fixture(scope="module")
def builds(tmp_path_factory):
    shop = Workshop(tmp_path_factory.mktemp("shop"))
    return shop.build_all(GAME, edited(GAME, "-= 10", "-= 25"))


@pytest.fixture(scope="module")
def mark(cluster, builds):
    return mark_in(cluster, builds[0], 100, lead=50)


def ask(browser):
    browser.find(".blame:not([hidden]) > button").send_keys(Keys.ENTER)


def test_a_write_has_its_line_and_leads_to_its_step(cluster, browser, mark):
    answer = Client(cluster).json("GET", f"marks/{mark}/rerun/blame?path=hp")
    assert answer == {**cluster.json("blame", mark, "hp"), "build": None, "ledger_confirmed": True}
    open_mark(cluster, browser, mark, "?path=hp")
    ask(browser)
    browser.expect(".blame .change", "Step 80: 90 → 80")
    browser.expect(".blame .culprit", f"game.cpp:{LINE}, in hurt")
    browser.expect(".blame .stack li + li", "step")
    browser.click(".blame .change button")
    shows_step(browser, 80)
    browser.press(Keys.LEFT, "b")
    browser.expect(".blame .change", "Step 60: 100 → 90")
    assert browser.texts(".blame h3") == ["Last write up to step 79"]


def test_text_stays_text_and_what_was_not_seen_is_said(cluster, browser, mark):
    for path, said in [("name", '→ "<b>bob</b>"'), ("still", "It is 7 in all of steps 0 to 100."),
                       ("chain[1]", "Step 90: 2 → 9No write could be seen.")]:
        open_mark(cluster, browser, mark, f"?path={path}")
        ask(browser)
        browser.expect(".blame", said)


def test_a_comparison_has_each_builds_write(cluster, browser, mark, builds):
    open_mark(cluster, browser, mark)
    browser.find("input[type=file]").send_keys(str(builds[1]))
    browser.expect(".difference h2", "step 60")
    browser.press("/", "hp", Keys.ENTER)
    ask(browser)
    wait_until(lambda: browser.texts(".blame .change") == [
        "Step 60: 100 → 90", "Step 60: 100 → 75"], "both builds have answered")


def test_a_refusal_is_shown_with_its_command(cluster, browser):
    mark = mark_in(cluster, GAMES / "examples/engine.so", 10)
    open_mark(cluster, browser, mark, "?path=distance[0]")
    ask(browser)
    browser.expect(".blame .problem", "This game owns its memory")
    browser.expect(".blame .command", f"tickrec blame {mark[:10]} 'distance[0]' --step 10")


def test_a_lost_worker_is_waited_for(make_cluster, browser, builds):
    cluster = make_cluster(recorders=3, gateways=1, workers=1)
    mark = mark_in(cluster, builds[0], 100, lead=50)
    open_mark(cluster, browser, mark, "?path=hp")
    browser.find(".history")
    cluster.workers[0].kill()
    ask(browser)
    browser.expect(".blame .problem", "Trying again")
    cluster.workers[0].start()
    browser.expect(".blame .change", "Step 80: 90 → 80")


def test_the_list_groups_crashes_and_a_sweeps_marks(make_cluster, browser, builds, tmp_path):
    cluster, shop = make_cluster(recorders=3, gateways=1, workers=1), Workshop(tmp_path)
    for _ in range(2):
        mark_in(cluster, builds[0], 100)
    wait_for_steps(cluster, 2, 100)
    wait_for_workers(cluster)
    swept = cluster.json("sweep", *shop.check("expect(w.hp > 80, '<i>weak</i>')"), "--mark",
                         code=CHECK_FAILED)
    incidents = {f"/marks/{incident['mark']}" for incident in swept["incidents"]}
    crashing = shop.build(edited(GAME, "hp -= 10", "__builtin_trap()"))
    env = {**cluster.env, "TICKREC_CONFIG": str(cluster.folder / "room.toml")}
    serve(crashing, "", 100, (), 50, env, code=None)
    wait_until(lambda: cluster.json("marks")["total"] == 5, "all are listed")
    wait_until(lambda: cluster.json("marks", f"game.cpp:{LINE}")["total"], "the crash has lines")

    browser.driver.get(sign_in(browser, cluster))
    browser.find("select[name=group]").send_keys(Keys.DOWN)
    browser.expect(".group .bug", f"game.cpp:{LINE}")
    groups = cluster.json("marks", "--group")["groups"]
    assert [group["kind"] for group in groups] == ["check", "crash", "other"]
    assert browser.texts(".group .bug") == [group["title"] for group in groups]
    for number, group in enumerate(groups, 1):
        assert browser.attributes(f".group:nth-child({number}) a.note", "href") == [
            f"/marks/{mark}" for mark in group["marks"]]
    browser.expect(".callers li", "step")
    browser.click(".tag[href*='tag=check-']")
    browser.expect(".list-summary strong", "2 marks")
    assert set(browser.attributes("a.note", "href")) == incidents
    browser.expect("a.note", "<i>weak</i>")
