"""The page behind a proxy, and while the servers behind it fail and come back."""
import http.client
import socket

import pytest
from selenium.webdriver import Keys

import test_web
from browser import sign_in
from duel import build, record_in
from harness import SOURCE, Program, wait_until
from obedient import room_environment
from recordings import Recorded
from test_web import shows_step

browser, cluster = test_web.browser, test_web.cluster

TEMPORARY = "client_body", "proxy", "fastcgi", "uwsgi", "scgi"


@pytest.mark.parametrize("scheme", ["http", "https"])
def test_the_page_works_behind_nginx_with_the_shipped_settings(cluster, browser, tmp_path, scheme):
    mark = record_in(cluster).mark
    wait_until(lambda: cluster.json("marks", mark)["marks"], "it is listed")
    shipped = (SOURCE / "packaging/nginx.conf").read_text()
    address = cluster.ip, 20999
    (tmp_path / "nginx.conf").write_text(f"""
        daemon off; master_process off; pid pid; events {{}}
        http {{ access_log off; {"".join(f"{kind}_temp_path {kind};" for kind in TEMPORARY)}
          server {{ listen {address[0]}:{address[1]};
            {shipped.replace("http://127.0.0.1:7401", f"{scheme}://{cluster.gateways[0].http}")}
        }} }}""")
    command = ["/usr/sbin/nginx", "-p", tmp_path, "-e", "stderr", "-c", "nginx.conf"]
    proxy = Program(tmp_path, "nginx", command, cluster.env).start()
    try:
        wait_until(lambda: socket.socket().connect_ex(address) == 0, "nginx listens")
        page = "http://{}:{}/tickrec".format(*address)
        token = cluster.json("token", "ana", "--dir", cluster.folder)["token"]
        browser.driver.get(f"{page}/#token={token}")
        browser.click(f"a.note[href$='{mark}']")
        shows_step(browser, 200)
        browser.driver.get(f"{page}/marks/{mark}/?step=150")
        shows_step(browser, 150)
        browser.press("a")
        wait_until(lambda: cluster.json("show", mark)["facts"].get("owner") == "ana", "it is saved")
        browser.find("input[type=file]").send_keys(str(build("fixed")))
        browser.expect(".difference h2", "step 112")
        assert all(link.startswith("/tickrec/") for link in browser.attributes("a[href]", "href"))
    finally:
        proxy.kill()


def test_a_link_keeps_its_comparison_while_no_worker_runs(make_cluster, browser):
    cluster = make_cluster(recorders=3, gateways=1)
    mark = record_in(cluster).mark
    browser.driver.get(f"{sign_in(browser, cluster)}/marks/{mark}?build=abcd")
    browser.expect(".awaited", "cannot be shown yet")
    browser.press(Keys.LEFT)
    wait_until(lambda: "step=199" in browser.driver.current_url, "the address has the step")
    assert "build=abcd" in browser.driver.current_url


def test_a_view_appears_once_its_gateway_is_back(make_cluster, browser):
    cluster = make_cluster(recorders=3, gateways=1)
    Recorded(cluster, 100, steps=200)
    sign_in(browser, cluster)
    cluster.gateways[0].kill()
    browser.click("nav a")
    browser.expect("h1", "This cannot be shown")
    cluster.gateways[0].start()
    browser.find(".mark-row")


def test_screenshots_are_not_known_while_the_holders_are_down(make_cluster, browser):
    cluster = make_cluster(recorders=3, gateways=1)
    [mark] = Recorded(cluster, 100, steps=200).marks
    page = sign_in(browser, cluster)
    for recorder in cluster.recorders:
        recorder.kill()
    browser.driver.get(f"{page}/marks/{mark}")
    browser.expect(".screenshot", "are not known")
    for recorder in cluster.recorders:
        recorder.start()
    browser.expect(".screenshot", "No screenshots have arrived")


def open_list_of_one(cluster, browser):
    room = Recorded(cluster, 100, steps=200)
    browser.driver.get(f"{sign_in(browser, cluster)}/?room={room.name}")
    browser.find(".mark-row.selected")
    return room.marks[0]


def test_an_edit_whose_answer_is_lost_is_shown_as_saved(cluster, browser):
    open_list_of_one(cluster, browser)
    browser.driver.execute_script("""
        const real = fetch;
        window.fetch = async (address, init) => {
          const answer = await real(address, init);
          if (init.method !== "PATCH" || window.lost) return answer;
          throw (window.lost = new TypeError("lost"));
        }""")
    browser.press("a")
    wait_until(lambda: not browser.all(".facts .unsaved"), "it is settled")
    assert browser.driver.execute_script("return Boolean(window.lost)")
    assert (browser.value(".facts .owner"), browser.texts(".toast")) == ("ana", [])


def test_a_refused_value_leaves_its_box_though_that_has_the_focus(cluster, browser):
    open_list_of_one(cluster, browser)
    browser.driver.execute_script("""
        const box = document.querySelector('.facts .ticket');
        box.focus();
        box.value = 'x'.repeat(50000);
        box.dispatchEvent(new Event('change'));""")
    browser.expect(".toast", "The ticket was not saved")
    assert browser.value(".facts .ticket") == ""


def test_a_slow_link_does_not_make_the_list_look_for_news_less_often(cluster, browser):
    connection = http.client.HTTPConnection(cluster.gateways[0].http)
    connection.request("GET", "/health")
    assert connection.getresponse().headers["Server-Timing"].startswith("answer;dur=")
    open_list_of_one(cluster, browser)
    browser.driver.execute_script("""
        const real = fetch;
        window.searchMs = 16;
        window.fetch = async (...request) => {
          const answer = await real(...request);
          await new Promise((done) => setTimeout(done, 150));
          const headers = {"Server-Timing": `answer;dur=${searchMs}`};
          return new Response(answer.body, {status: answer.status, headers});
        }""")
    browser.expect(".age", "as of")
    browser.driver.execute_script("searchMs = 1")
    wait_until(lambda: browser.texts(".age") == [""], "it is kept fresh again")


def test_a_slow_search_is_not_repeated_and_so_is_drawn_once(cluster, browser):
    """A second answer would replace the rows, and undo what was selected or typed in them."""
    open_list_of_one(cluster, browser)
    browser.driver.execute_script("""
        const [real, later] = [fetch, setTimeout];
        const answered = new Promise((answer) => (window.answer = answer));
        window.searches = window.rounds = 0;
        window.fetch = async (address, init) => {
          if (address.includes("text=e") && ++searches) await answered;
          return real(address, init);
        };
        window.setTimeout = (run, ms) => {
          if (searches > 0 && ms >= 3000 && ms !== 4000) rounds++;  // A thumbnail waits 4 s.
          return later(run, ms);
        };""")
    browser.press("/", "e", Keys.ENTER)
    wait_until(lambda: browser.driver.execute_script("return rounds > 1 || searches > 1"),
               "it is time to look for news")
    assert browser.all("[aria-busy=true]")
    assert browser.driver.execute_script("answer(); return searches") == 1
    browser.find("[aria-busy=false] .mark-row.selected")


def mark_of_killed(cluster, server):
    server.process.kill()
    return wait_until(lambda: [mark for mark in cluster.json("marks")["marks"]
                               if (mark["session"], mark["origin"]) == (server.session, "crash")],
                      "the death is marked")[0]


def test_the_page_says_that_a_crash_did_not_happen_again(cluster, browser, serve):
    server = serve(env=room_environment(cluster))
    server.do("play", 50)
    mark = mark_of_killed(cluster, server)
    browser.driver.get(f"{sign_in(browser, cluster)}/marks/{mark['id']}")
    browser.expect(".mark-head .banner", "the cause was outside the game")


def test_a_room_that_was_killed_in_a_hang_opens_before_that_step(cluster, browser, serve):
    server = serve(env=room_environment(cluster))
    server.do("play", 50)
    server.begin_step("hang")
    wait_until(lambda: cluster.json("marks", "--session", server.session)["marks"], "it hangs")
    mark = mark_of_killed(cluster, server)
    browser.driver.get(f"{sign_in(browser, cluster)}/marks/{mark['id']}")
    shows_step(browser, 50)
    assert (mark["step"], browser.attributes(".track", "aria-valuenow")) == (51, ["50"])
