"""Reads marks of the yard at this machine's gateway: on the web page, and through its routes."""
import itertools
import json
import re
import subprocess
import time
import urllib.request
from pathlib import Path
from typing import Any

from desk import FLEETING_BIT, NOTHING, Desk
from engine_rooms import FIELDS, verdict_of
from machine import PATIENCE_S, Machine
from plan import WEB_PORT
from record import Event
from web import Web

WAIT_S = 10  # For the page to show an answer, which it may never do during an outage.
TURNS_FOR_EACH_RELEASED_MARK = 3
RIGHT_ARROW = "\ue014"
CHROMIUM = ["--headless", "--no-sandbox", "--disable-gpu", "--disable-background-networking",
            "--disable-component-update", "--disable-dev-shm-usage", "--no-first-run"]
# All at one instant, since the page redraws itself.
ON_SCREEN = """
const all = (selector) => [...document.querySelectorAll(selector)];
const texts = (selector) => all(selector).map((element) => element.textContent);
return {step: all(".inspector")[0]?.dataset.step, values: texts(".values table td"),
        history: texts(".history td"), heading: texts(".difference h2").join(),
        verdict: texts(".difference .badge")[0], banner: texts(".difference .banner").join(),
        problem: texts(".problem:not(.screenshot *), .toast").join(), query: location.search};"""


class Browser:
    """Headless Chromium, through the W3C's WebDriver protocol."""

    def __init__(self, machine: Machine) -> None:
        self.driver = subprocess.Popen(["chromedriver", "--port=0"], stdout=subprocess.PIPE,
                                       stderr=machine.log, text=True)
        ports = (re.search(r"successfully on port (\d+)", line) for line in self.driver.stdout)
        self.address = f"http://127.0.0.1:{next(filter(None, ports))[1]}/session"
        options = {"args": [*CHROMIUM, f"--user-data-dir={machine.data / 'browser'}"]}
        session = self.call("", capabilities={"alwaysMatch": {"goog:chromeOptions": options}})
        self.address += f"/{session['sessionId']}"

    def call(self, route: str, method: str = "POST", **body: object) -> Any:
        request = urllib.request.Request(self.address + route, json.dumps(body).encode(),
                                         method=method)
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with direct.open(request, timeout=PATIENCE_S) as response:
            return json.load(response)["value"]

    def open(self, url: str) -> bool:
        try:
            self.call("/url", url=url)
        except urllib.error.HTTPError:  # The gateway is down.
            return False
        return True

    def wait_for(self, part: str, step: int | None = None) -> Event:
        """Gives what is on the screen, once that has this part or says why not."""
        deadline = time.monotonic() + WAIT_S
        while True:
            screen = self.call("/execute/sync", script=ON_SCREEN, args=[])
            is_there = screen[part] and step in (None, int(screen["step"] or -1))
            if is_there or screen["problem"] or time.monotonic() > deadline:
                return {**screen, "is_there": bool(is_there)}
            time.sleep(0.05)

    def press(self, key: str) -> None:
        strokes = [{"type": way, "value": key} for way in ("keyDown", "keyUp")]
        self.call("/actions", actions=[{"type": "key", "id": "keys", "actions": strokes}])

    def upload(self, file: Path) -> None:
        [element] = self.call("/element", using="css selector", value="input[type=file]").values()
        self.call(f"/element/{element}/value", text=str(file))

    def quit(self) -> None:
        self.call("", "DELETE")
        self.driver.terminate()


def number(text: str) -> int:
    return int(re.sub(r"\D", "", text))


class Reader:
    def __init__(self, desk: Desk, certificate: Path) -> None:
        self.desk, self.machine, self.dice = desk, desk.machine, desk.machine.dice("page")
        self.web = Web(self.machine, certificate)
        self.token = self.machine.mint("engineer")["token"]
        self.page = f"http://{self.machine.host if self.machine.on_loopback else '127.0.0.1'}"

    def note(self, kind: str, by: str, mark: Event, **fields: object) -> None:
        self.machine.note(kind, by=by, mark=mark["id"], session=mark["session"], **fields)

    def plant(self, step: int) -> tuple[Path, int | None]:
        change = self.dice.choice((NOTHING, FLEETING_BIT, FLEETING_BIT))
        return self.desk.plant("yard", change, step), None if change == NOTHING else step

    def use_the_routes(self, mark: Event, step: int, field: str) -> None:
        def ask(view: str, query: str = "", body: bytes | None = None) -> tuple[Event, Event]:
            route = f"marks/{mark['id']}/rerun/{view}?from={first}&to={last}{query}"
            return self.web.ask(self.token, f"{'POST' if body else 'GET'} {route}", body)
        first, last = mark["first_step"], mark["last_step"]
        got, outcome = ask("inspect", f"&step={step}&path={field}")
        self.note("sight", "api", mark, field=field, steps=[step], **outcome,
                  seen=[[got["step"], got["value"]]] if "value" in got else None)
        got, outcome = ask("history", "&path=total")  # Which changes in every step.
        self.note("sight", "api", mark, field="total", steps=list(range(first, last + 1)),
                  seen=[[each["step"], each["value"]] for each in got["changes"]]
                  if "changes" in got else None, **outcome)
        got, outcome = ask("frames", f"&step={step}&count=2")
        self.note("sight", "api", mark, field="total", steps=[step, step + 1], **outcome,
                  seen=[[frame["step"], int(got["looks"][frame["shapes"][-3]][4])]
                        for frame in got["frames"]] if "frames" in got else None)
        patch, changed_step = self.plant(step)
        got, outcome = ask("report", body=patch.read_bytes())
        self.note("comparison", "api", mark, steps=[first, last], changed_step=changed_step,
                  got=verdict_of(got), **outcome)

    def search(self, mark: Event) -> None:
        """Each filter here should find the mark's session, or the mark alone."""
        query, key = self.dice.choice(((f"session={mark['session'][:12]}", "session"),
                                       (f"room={mark['room']}", "session"),
                                       (f"text={mark['room'].upper()}", "session"),
                                       (f"text={mark['id'][:10]}", "id"),
                                       (f"id={mark['id'][:10]}", "id")))
        got, outcome = self.web.ask(self.token, f"GET marks?limit=1000&{query}")
        if outcome["status"] == 200:
            self.note("search", "api", mark, query=query, key=key, silent=got["silent_recorders"],
                      found={each["id"]: each["session"] for each in got["marks"]}, **outcome)

    def use_the_page(self, browser: Browser, mark: Event, step: int, field: str) -> None:
        def read(part: str, at: int | None, steps: list[int] | None) -> bool:
            screen = browser.wait_for(part, at)
            cells = [number(text) for text in screen[part] if text != "value"]
            cells = [at, *cells] if part == "values" else cells
            self.note("sight", "page", mark, field=field, steps=steps, began=began,
                      error=screen["problem"][:400],
                      seen=list(zip(cells[::2], cells[1::2])) if screen["is_there"] else None)
            return screen["is_there"]
        first, last, began = mark["first_step"], mark["last_step"], round(self.machine.now(), 3)
        query = f"from={first}&to={last}&step={step}&path={field}#token={self.token}"
        if not (browser.open(f"{self.page}:{WEB_PORT}/marks/{mark['id']}?{query}")
                and read("values", step, [step]) and read("history", None, None)):
            return
        browser.press(RIGHT_ARROW)
        if not read("values", step + 1, [step + 1]):
            return
        patch, changed_step = self.plant(step)
        browser.upload(patch)
        screen = browser.wait_for("verdict")
        said = re.search(r"First difference: step (\d+)", screen["heading"])
        # The aftermath may have been added to what is compared.
        last = int((re.search(r"to=(\d+)", screen["query"]) or [0, last])[1])
        self.note("comparison", "page", mark, steps=[first, last], changed_step=changed_step,
                  began=began, error=screen["problem"][:400],
                  got={"verdict": screen["verdict"], "reason": screen["banner"],
                       "first_difference": said and int(said[1])})

    def choose(self, seen: dict[str, Event], wants_a_released_one: bool) -> Event | None:
        listing, _ = self.machine.tickrec("marks", "--limit", 20)
        marks = [mark for mark in listing.get("marks", [])
                 if (mark["game"], mark["origin"]) == ("yard", "press")
                 and 0 < mark["first_step"] < mark["last_step"] - 1]
        seen.update((mark["id"], mark) for mark in marks)
        if wants_a_released_one:
            listing, _ = self.machine.tickrec("marks", "--limit", 0, "--state", "released")
            marks = [seen[mark["id"]] for mark in listing.get("marks", []) if mark["id"] in seen]
        return self.dice.choice(marks) if marks else None

    def work(self) -> None:
        browser, seen = Browser(self.machine), {}
        for turn in itertools.takewhile(lambda _: self.machine.under_load(), itertools.count()):
            if mark := self.choose(seen, turn % TURNS_FOR_EACH_RELEASED_MARK == 0):
                step = self.dice.randrange(mark["first_step"] + 1, mark["last_step"])
                self.use_the_page(browser, mark, step, self.dice.choice(FIELDS))
                self.search(mark)
                self.use_the_routes(mark, step, self.dice.choice(FIELDS))
            time.sleep(0.2)
        browser.quit()
