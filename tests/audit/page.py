"""Uses marks of the yard at this machine's gateway: on the web page, and through its routes."""
import itertools
import json
import re
import subprocess
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

from desk import FLEETING_BIT, NOTHING, Desk
from engine_rooms import FIELDS, verdict_of
from machine import PATIENCE_S, Machine
from plan import GATEWAY_PORT, GATEWAYS, WEB_PORT
from record import Event
from web import Web

WAIT_S = 10  # For the page to show an answer, which it may never do during an outage.
TURNS_FOR_EACH_RELEASED_MARK = 3
RIGHT_ARROW, ENTER, SELECT_ALL = "\ue014", "\ue007", "\ue009a\ue000"
CHROMIUM = ["--headless", "--no-sandbox", "--disable-gpu", "--disable-background-networking",
            "--disable-component-update", "--disable-dev-shm-usage", "--no-first-run"]
# All at one instant, since the page redraws itself.
ON_SCREEN = """
const all = (selector) => [...document.querySelectorAll(selector)];
const texts = (selector) => all(selector).map((element) => element.textContent);
return {step: all(".inspector")[0]?.dataset.step, values: texts(".values table td"),
        history: texts(".history td"), heading: texts(".difference h2").join(),
        verdict: texts(".difference .badge")[0], banner: texts(".difference .banner").join(),
        problem: texts(".problem:not(.screenshot *), .toast").join(), query: location.search,
        summary: texts(".list-summary").join(),
        rows: all(".mark-row").map((row) => ({
          id: row.querySelector(".note").pathname.split("/").pop(),
          room: row.closest(".group").querySelector(".room").textContent,
          badges: row.querySelector(".badges").textContent,
          ticket: row.querySelector(".ticket").value})),
        edits: performance.getEntriesByType("resource")
          .filter((call) => /v1.marks.[0-9a-f]+$/.test(call.name))
          .map((call) => call.responseStatus)};"""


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

    def run(self, script: str) -> Any:
        return self.call("/execute/sync", script=script, args=[])

    def wait_until(self, is_done: Callable[[Event], object]) -> Event:
        deadline = time.monotonic() + WAIT_S
        while not is_done(screen := self.run(ON_SCREEN)) and time.monotonic() < deadline:
            time.sleep(0.05)
        return screen

    def wait_for(self, part: str, step: int | None = None) -> Event:
        """Gives what is on the screen, once that has this part or says why not."""
        def is_there(screen: Event) -> bool:
            return bool(screen[part]) and step in (None, int(screen["step"] or -1))
        screen = self.wait_until(lambda screen: is_there(screen) or screen["problem"])
        return {**screen, "is_there": is_there(screen)}

    def press(self, key: str) -> None:
        strokes = [{"type": way, "value": key} for way in ("keyDown", "keyUp")]
        self.call("/actions", actions=[{"type": "key", "id": "keys", "actions": strokes}])

    def type(self, selector: str, text: str) -> None:
        [element] = self.call("/element", using="css selector", value=selector).values()
        self.call(f"/element/{element}/value", text=text)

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
        host = self.machine.host if self.machine.on_loopback else "127.0.0.1"
        self.page, self.edited = f"http://{host}:{WEB_PORT}", set()
        self.gateway = f"{self.machine.host}:{GATEWAY_PORT}"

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
                      found={each["id"]: each["session"] for each in got["marks"]}, **outcome,
                      out_of_reach=[each["id"] for each in got["marks"]
                                    if each["state"] == "unreachable"])

    def open_the_list(self, browser: Browser, mark: Event, query: str, key: str) -> bool:
        """Says whether the mark is on it. Each room here has one session."""
        began = round(self.machine.now(), 3)
        if not browser.open(f"{self.page}/?{query}#token={self.token}"):
            return False
        screen = browser.wait_for("summary")
        rows = screen["rows"]
        if screen["is_there"]:
            self.note("search", "page", mark, query=query, key=key, began=began,
                      silent="silent" in screen["summary"],
                      found={row["id"]: mark["session"] if row["room"] == mark["room"] else None
                             for row in rows},
                      out_of_reach=[row["id"] for row in rows if "unreachable" in row["badges"]])
        return [row["id"] for row in rows] == [mark["id"]]

    def edit_on_the_page(self, browser: Browser, mark: Event, has_a_rival: bool) -> int | None:
        """A rival's edit is saved between the typing and the Enter. Gives the HTTP status."""
        began, ticket, rival = round(self.machine.now(), 3), self.desk.new_ticket(), None
        try:
            browser.type(".mark-row .ticket", SELECT_ALL + ticket)
        except urllib.error.HTTPError:  # It has just been released.
            return None
        if has_a_rival and not (rival := self.desk.set_ticket(mark["id"], "--gateways",
                                                              self.gateway)):
            return None
        browser.run("performance.clearResourceTimings()")
        browser.press(ENTER)
        status, *_ = browser.wait_until(lambda screen: screen["edits"])["edits"] or [None]
        if status != 409:
            self.machine.note("editing", mark=mark["id"], ticket=ticket)
            self.machine.note("edit", mark=mark["id"], ticket=ticket, code=int(status != 200))
        screen = browser.wait_until(lambda screen: status != 409 or screen["problem"] and all(
            row["ticket"] != ticket for row in screen["rows"]))
        stored, _ = self.machine.tickrec("show", mark["id"], "--gateways", self.gateway)
        self.note("page_edit", "page", mark, began=began, ticket=ticket, rival=rival, status=status,
                  shown="".join(row["ticket"] for row in screen["rows"]), problem=screen["problem"],
                  stored=stored["facts"].get("ticket", "") if "facts" in stored else None)
        return status

    def use_the_list(self, browser: Browser, mark: Event) -> None:
        """Each mark is edited in one visit to one gateway, and not when it may be listed for the
        last time. The third edit overrules the rival."""
        self.open_the_list(browser, mark, f"room={mark['room']}", "session")
        is_ours = int(mark["id"], 16) % GATEWAYS == self.machine.index % GATEWAYS
        is_early = self.machine.now() < self.machine.plan.size.seconds - WAIT_S
        if (self.open_the_list(browser, mark, f"text={mark['id'][:10]}", "id")
                and is_ours and is_early and mark["id"] not in self.edited):
            self.edited.add(mark["id"])
            for has_a_rival, status in ((False, 200), (True, 409), (False, 200)):
                if self.edit_on_the_page(browser, mark, has_a_rival) != status:
                    break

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
        if not (browser.open(f"{self.page}/marks/{mark['id']}?{query}")
                and read("values", step, [step]) and read("history", None, None)):
            return
        browser.press(RIGHT_ARROW)
        if not read("values", step + 1, [step + 1]):
            return
        patch, changed_step = self.plant(step)
        browser.type("input[type=file]", str(patch))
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
                self.use_the_list(browser, mark)
                self.use_the_routes(mark, step, self.dice.choice(FIELDS))
            time.sleep(0.2)
        browser.quit()
