"""Measures the web page in headless Chromium. It is not a test, and asserts no speed.

Run it with Debian's Python: /usr/bin/python3 tests/e2e/time_web.py marks|list
"""
import argparse
import statistics
import tempfile
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from ashfall import play_until, start_bots, start_room
from browser import Browser, sign_in
from harness import Cluster, wait_until

WINDOW_STEPS = 900
MARKS_OF_A_ROOM = 200

HELPERS = """
const $ = (selector) => document.querySelector(selector);
const paint = () => new Promise(requestAnimationFrame);
const until = async (condition) => {
  while (!condition()) await paint();
  return performance.now();
};
const timed = async (act, condition) => {
  const began = performance.now();
  act();
  return (await until(condition)) - began;
};
"""

OPEN = """
return {"open: world and state shown": await until(
  () => $("canvas[data-step]") && $(".inspector[data-step]"))};
"""

SCRUB = """
const [first, last] = [+$(".track").ariaValueMin, +$(".track").ariaValueMax];
const goTo = (step) => () => { $("input.step").value = step; $("input.step").onchange(); };
const shows = (selector, step) => () => $(selector).dataset.step === String(step);
const times = {};
await timed(goTo(first), shows("canvas", first));
times["open: any step can be shown"] = performance.now();
times["open: every frame is in the page"] = await until(
  () => $(".loaded span")?.style.width === "100%");
for (const [name, selector] of [["world", "canvas"], ["state", ".inspector"]]) {
  const jumps = (times[`jump to any step: ${name}`] = []);
  for (let jump = 1; jump <= 20; jump++) {
    const step = first + ((jump * 379 + name.charCodeAt(0)) % (last - first));
    jumps.push(await timed(goTo(step), shows(selector, step)));
  }
}
return times;
"""

LIST = """
const opened = await until(() => $(".mark-row"));
await paint();
const search = $("input[name=text]");
search.value = "note-0.";
const type = () => search.dispatchEvent(new Event("input", {bubbles: true}));
const summary = $(".list-summary strong");
const [asked] = performance.getEntriesByType("resource").filter(({name}) => /marks[?]/.test(name));
return {"open the list": opened, "open the list: the gateway's part": asked.duration,
        "search, with its 150 ms pause": await timed(type, () => !summary.isConnected)};
"""


class Times:
    def __init__(self, browser):
        self.browser, self.samples = browser, {}

    def take(self, script):
        found = self.browser.driver.execute_script(f"return (async () => {{{HELPERS}{script}}})()")
        for name, value in found.items():
            self.samples.setdefault(name, []).extend(value if isinstance(value, list) else [value])

    def print(self, title):
        print(title)
        for name, samples in sorted(self.samples.items()):
            print(f"  {name:36} median {statistics.median(samples):6.0f} ms, "
                  f"worst {max(samples):6.0f} ms, of {len(samples)}", flush=True)


def time_marks(cluster, browser, page, options):
    """Each mark is of other steps, so the worker has played none of them."""
    room = start_room(cluster, "--fast")
    start_bots(cluster, room, "--players", 32, "--complain", "none")
    steps = [WINDOW_STEPS + 97 * number for number in range(1, options.repeats + 1)]
    play_until(room, steps[-1])
    room.stop()
    marks = [cluster.json("mark", room.session, "--step", step)["id"] for step in steps]
    wait_until(lambda: not cluster.json("marks", "--proof", "saved")["marks"], "all are proved")
    times = Times(browser)
    for mark in marks:
        browser.driver.get(f"{page}/marks/{mark}")
        times.take(OPEN)
        times.take(SCRUB)
    times.print("Marks of 30 s of Ashfall with 32 players")


def time_list(cluster, browser, page, options):
    def record(number):
        presses = [word for step in range(MARKS_OF_A_ROOM) for word in ("--mark", step + 1)]
        room = cluster.room("--room", f"room-{number}", "--steps", MARKS_OF_A_ROOM + 1, "--unpaced",
                            "--note", f"enemies stopped taking damage note-{number}.", *presses)
        assert room.wait() == 0, room.log.read_text()

    rooms = 0
    for wanted in [2 * MARKS_OF_A_ROOM, options.marks]:
        while (total := cluster.json("marks", "--limit", 1)["total"]) < wanted:
            more = -((total - wanted) // MARKS_OF_A_ROOM)
            with ThreadPoolExecutor(4) as pool:
                list(pool.map(record, range(rooms, rooms + more)))
            rooms += more
        times = Times(browser)
        for _ in range(options.repeats):
            browser.driver.get(page)
            times.take(LIST)
        times.print(f"A list of {total} marks")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("what", choices=["marks", "list"])
    parser.add_argument("--repeats", type=int, default=10)
    parser.add_argument("--marks", type=int, default=50_000)
    options = parser.parse_args()
    with ExitStack() as cleanup:
        folder = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        cluster = Cluster(folder / "cluster", workers=int(options.what == "marks"), budget="20GB")
        cleanup.callback(cluster.close)
        browser = Browser(folder / "profile")
        cleanup.callback(browser.driver.quit)
        page = sign_in(browser, cluster.start())
        (time_marks if options.what == "marks" else time_list)(cluster, browser, page, options)


if __name__ == "__main__":
    main()
