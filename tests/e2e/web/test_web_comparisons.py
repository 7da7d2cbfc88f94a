"""A comparison shows the very play that its verdict is of, and the commands show it too."""
import json

import pytest
from selenium.webdriver import Keys

import test_web
from api_client import Client
from harness import DIFFERS, wait_until
from test_web import shows_step
from test_web_truth import open_mark
from workshop import Workshop, edited, mark_in, world

browser, cluster = test_web.browser, test_web.cluster

GAME = world("int health = 1000;", "if (n % 100 == 50) health -= 10; /* more */")
# The page's uploads are sent only once the test calls send().
HOLD_UPLOADS = """
const [real, sent] = [window.fetch, new Promise((resolve) => (window.send = resolve))];
window.fetch = async (url, init) => {
    if (init?.method === "POST") await sent;
    return real(url, init);
};"""

KEEP_TOASTS = """
const real = Element.prototype.remove;
Element.prototype.remove = function () { if (!this.matches(".toast")) real.call(this); };"""


@pytest.fixture(scope="module")
def builds(tmp_path_factory):
    """The original, a patch to step 50 alone, and one to every hundredth step."""
    return Workshop(tmp_path_factory.mktemp("builds")).build_all(
        GAME, edited(GAME, "/* more */", "health += n == 50;"), edited(GAME, "-= 10", "-= 9"))


def sent(cluster, mark, patch):
    api = Client(cluster)
    api.connection.request("POST", f"/api/v1/marks/{mark}/rerun/report", patch.read_bytes(),
                           {"Authorization": f"Bearer {api.token}"})
    return json.load(api.connection.getresponse())["build"]


def shows_values(browser, original, patched):
    wait_until(lambda: f"value {original} {patched}" in " ".join(browser.find("body").text.split()),
               "both values are shown")


def test_the_offered_blame_gives_the_pages_answer(cluster, browser, builds):
    mark = mark_in(cluster, builds[0], 1200)
    build = sent(cluster, mark, builds[1])
    open_mark(cluster, browser, mark, f"?build={build}&step=1100&path=health")
    browser.click(".blame:not([hidden]) > button")
    browser.expect(".blame .change", "Step 1050: 901 → 891")
    browser.driver.execute_script("""
        const real = fetch;
        window.fetch = (url, init) => url.includes("/blame")
            ? Promise.resolve(new Response("", {status: 400})) : real(url, init);""")
    browser.press("b")
    browser.expect(".blame .command", "--build")
    command = browser.texts(".blame .command code")[-1]
    _, *words = command.replace("PATCHED.so", str(builds[1])).split()
    assert cluster.tickrec(*words).stdout.startswith("step 1050: 901 -> 891")


@pytest.mark.parametrize("patch, last, step, values", [
    (1, 1000, 50, (990, 991)), (1, 500, 50, (990, 991)), (2, 550, 550, (940, 941))])
def test_a_link_that_names_only_the_last_step_asks_what_the_command_does(
        cluster, browser, builds, patch, last, step, values):
    mark = mark_in(cluster, builds[0], 1200)
    report = cluster.json("rerun", mark, "--build", builds[patch], "--to", last, code=DIFFERS)
    assert report["first_difference"]["step"] == step
    build = sent(cluster, mark, builds[patch])
    open_mark(cluster, browser, mark, f"?build={build}&to={last}&path=health")
    browser.find(".difference")
    assert browser.texts(".difference h2") == [f"First difference: step {step}"]
    shows_values(browser, *values)
    browser.press(Keys.LEFT)
    wait_until(lambda: f"step={step - 1}" in browser.driver.current_url, "the address follows")
    assert "from=" not in browser.driver.current_url


def test_a_widening_does_not_move_the_play_of_an_open_comparison(cluster, browser, builds):
    mark = mark_in(cluster, builds[0], 1200)
    open_mark(cluster, browser, mark, f"?build={sent(cluster, mark, builds[2])}&path=health")
    browser.expect(".difference h2", "step 950")
    shows_values(browser, 900, 901)
    cluster.tickrec("mark", mark, "--before=30s")
    browser.press(Keys.END)
    shows_step(browser, 1200)
    shows_values(browser, 880, 883)


def test_a_move_to_another_stretch_does_not_drop_a_running_comparison(cluster, browser, builds):
    mark = mark_in(cluster, builds[0], 9000, lead=9000)
    open_mark(cluster, browser, mark, "?step=100")
    shows_step(browser, 100)
    browser.driver.execute_script(HOLD_UPLOADS)
    browser.find("input[type=file]").send_keys(str(builds[1]))
    browser.press("m")
    shows_step(browser, 9000)
    assert "Re-running with game.so…" in browser.texts(".mark-head button")
    browser.driver.execute_script("send()")
    browser.expect(".difference h2", "step 50")


def test_a_first_difference_that_the_mark_does_not_hold_is_said_to_be_so(cluster, browser, builds):
    open_mark(cluster, browser, mark_in(cluster, builds[0], 1200))
    shows_step(browser, 1200)
    # A late mark holds no steps before its base. A room that is this quick may outrun its bases.
    browser.driver.execute_script("""
        const real = fetch;
        window.fetch = async (url, init) => {
            const answer = await real(url, init);
            if (!url.includes("/timeline")) return answer;
            const runnable = {first: 600, last: 1200};
            return new Response(JSON.stringify({...await answer.json(), runnable}));
        };""")
    browser.find("input[type=file]").send_keys(str(builds[1]))
    browser.expect(".difference h2", "step 50")
    assert "This mark has no step 50" in "".join(browser.texts(".mark-head .banner"))
    shows_step(browser, 1200)


@pytest.mark.parametrize("way", ["[multiple]", "[webkitdirectory]"])
def test_changed_files_are_compared(cluster, browser, tmp_path, way):
    (file := tmp_path / "data" / "dégâts.cfg").parent.mkdir()
    file.write_text("10")
    game = Workshop(tmp_path).build(world(
        "int damage;", f'if (n == 60) std::ifstream("{file}") >> damage;', "", ["fstream"]))
    mark = mark_in(cluster, game, 100, lead=50)
    file.write_text("250")
    open_mark(cluster, browser, mark)
    browser.find(f"input{way}").send_keys(str(file if way == "[multiple]" else file.parent))
    browser.expect(".difference", "First difference: step 60")
    browser.expect(".difference", f"Changed file: {file}")
    browser.expect(".difference table", "damage10250")


def test_a_folder_of_many_files_comes_whole_and_one_past_the_limit_is_refused(
        cluster, browser, tmp_path):
    (folder := tmp_path / "data").mkdir()
    for number in range(70):
        (folder / f"{number}").write_text("10")
    game = Workshop(tmp_path).build(world("int damage[70];", f"""
        for (int i = 0; n == 60 && i < 70; ++i)
          std::ifstream("{folder}/" + std::to_string(i)) >> damage[i];""", "", ["fstream"]))
    mark = mark_in(cluster, game, 100, lead=50)
    for number in range(70):
        (folder / f"{number}").write_text("25")
    with open(folder / "sparse", "wb") as file:
        file.truncate(512 << 20)
    open_mark(cluster, browser, mark)
    chooser = browser.find("input[webkitdirectory]")
    browser.driver.execute_script(KEEP_TOASTS)
    chooser.send_keys(str(folder))
    browser.expect(".toast", f"The folder has {(512 << 20) + 140} bytes; the limit is")

    (folder / "sparse").unlink()
    open_mark(cluster, browser, mark)
    browser.find("input[webkitdirectory]").send_keys(str(folder))
    browser.expect(".difference", "First difference: step 60")
    build = browser.driver.current_url.split("build=")[1].split("&")[0]
    view = f"marks/{mark}/rerun/inspect?path=damage&limit=70&build={build}"
    assert Client(cluster).json("GET", view)["value"] == [25] * 70


def test_the_windows_result_and_the_progress_show_while_a_patch_is_confirmed(
        cluster, browser, builds, tmp_path):
    # It changes nothing, but takes minutes over the steps before the window.
    slow = Workshop(tmp_path).build(edited(
        GAME, "/* more */", "for (volatile int i = 0; n < 5000 && i < 30'000'000; i = i + 1) {}"))
    open_mark(cluster, browser, mark_in(cluster, builds[0], 6000))
    shows_step(browser, 6000)
    browser.driver.execute_script("""
        const [real, upload] = [fetch, window.upload = new AbortController()];
        window.fetch = (url, init) =>
            real(url, init?.method === "POST" ? {...init, signal: upload.signal} : init);""")
    browser.find("input[type=file]").send_keys(str(slow))
    browser.expect(".wait .note", "No difference in state or messages, in steps 5700 to 6000.")
    browser.expect(".wait .hint", "No verdict yet. Playing steps 0 to 5700.")
    played = float(browser.attributes(".wait progress", "value")[0])
    wait_until(lambda: float(browser.attributes(".wait progress", "value")[0]) > played,
               "the bar moves")
    assert not browser.all(".difference")
    browser.driver.execute_script("upload.abort()")
    wait_until(lambda: not browser.all(".wait"), "the card goes with its request")
