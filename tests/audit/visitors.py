"""People with every sort of token, who try this machine's gateway all through the run."""
import itertools
import subprocess
import time
from pathlib import Path

from machine import Machine
from plan import NEWS_S, Fault
from record import Event
from rooms import events_of, kill_with_its_uplink
from web import Web

GAP_S = 0.25
VISITS_FOR_EACH_REVOCATION = 30
ANSWER_S = 5
UNUSED_TOKEN_ID = "0123456789abcdef"
# Each act as a command and as a route.
ACTS = {"read": ("marks --limit 1", "GET marks?limit=1"),
        "rerun": ("rerun {mark}", "GET marks/{mark}/rerun/report"),
        "edit": ("edit {mark} --owner visitor", "PATCH marks/{mark}"),
        "release": ("release {mark}", "DELETE marks/{mark}"),
        "drain": ("drain {recorder} --no-wait", "PUT recorders/{recorder}/drain"),
        "revoke": (f"revoke {UNUSED_TOKEN_ID}", f"DELETE tokens/{UNUSED_TOKEN_ID}"),
        "monitor": ("status", "GET /metrics")}


class Visitors:
    def __init__(self, machine: Machine, gateway: str, certificate: Path) -> None:
        self.machine, self.gateway, self.dice = machine, gateway, machine.dice("visitors")
        self.web, self.plain_web = Web(machine, certificate), Web(machine, None)
        self.revoked: list[Event] = []
        elsewhere = machine.scratch / f"another-cluster-{machine.boots}"
        machine.tickrec("init", elsewhere, "--gateways", "unused:1")
        valid = machine.mint("operator")["token"]
        self.tokens = {"engineer": machine.mint("engineer")["token"],
                       "room": machine.mint("room")["token"],
                       "expired": machine.mint("operator", "--expires", "1s")["token"],
                       "stranger": machine.mint("operator", folder=elsewhere)["token"],
                       "altered": valid[:-9] + ("1" if valid[-9] == "0" else "0") + valid[-8:],
                       "nobody": ""}
        if machine.plan.clock_error_s(machine.index) < 0:
            del self.tokens["expired"]  # By this gateway's calendar it is still good.
        time.sleep(2)

    def revoke_another(self) -> None:
        """It is used first, so a server that remembers a good token must forget it."""
        token = self.machine.mint("operator")
        self.web.ask(token["token"], "GET me")
        _, outcome = self.machine.tickrec("revoke", token["id"])
        if outcome["code"] == 0:
            noted = self.machine.note("revoked", token_id=token["id"], **outcome)
            self.revoked.append({**token, "t": noted["t"]})

    def visitor(self) -> tuple[str, Event]:
        """A token, and whose it is."""
        # One that may rightly be let in would release other people's marks.
        machine, now_s = self.machine, self.machine.now()
        revoked = [token for token in self.revoked if token["t"] + NEWS_S < now_s
                   and not machine.plan.may_not_have_heard(machine.index, token["t"], now_s)]
        if revoked and self.dice.random() < 0.5:
            token = self.dice.choice(revoked)
            return token["token"], {"who": "revoked", "token_id": token["id"]}
        who = self.dice.choice(list(self.tokens))
        return self.tokens[who], {"who": who}

    def visit(self, mark: Event) -> None:
        (token, who), act = self.visitor(), self.dice.choice(list(ACTS))
        if (who["who"], act) == ("engineer", "release"):
            return  # It would succeed, and the mark is someone else's.
        names = {"mark": mark["id"], "recorder": mark["holders"][0]["recorder"]}
        command, route = (text.format(**names) for text in ACTS[act])
        if token and self.dice.random() < 0.5:
            _, outcome = self.machine.tickrec(*command.split(), "--token", token,
                                              "--gateways", self.gateway)
        else:
            _, outcome = self.web.ask(token, route, {"owner": "visitor"} if act == "edit" else None)
        self.machine.note("visit", act=act, mark=mark["id"], **who, **outcome)

    def visit_unsafely(self) -> None:
        """A good token, from another site's page or with no encryption."""
        token, route = self.tokens["engineer"], "GET marks?limit=1"
        _, outcome = self.web.ask(token, route, headers={"Sec-Fetch-Site": "cross-site"})
        self.machine.note("visit", act="read", who="another_site", **outcome)
        if not self.web.on_loopback:
            _, outcome = self.plain_web.ask(token, route)
            self.machine.note("visit", act="read", who="unencrypted", **outcome)

    def open_a_room(self) -> None:
        """Recorders, and not only gateways, must turn a bad token away."""
        token, who = self.visitor()
        if who["who"] in ("engineer", "room", "nobody"):
            return
        began = round(self.machine.now(), 3)
        library = self.machine.programs / "games/synthetic/synthetic.so"
        room = self.machine.spawn("room", "synthetic-room-hooks", "--game", library, "--mark", 2,
                                  "--steps", 30 * ANSWER_S, stdout=subprocess.PIPE,
                                  variables={"TICKREC_TOKEN": token})
        answer: Event = {}
        for kind, event in events_of(room):
            if kind in ("answer", "ending"):
                answer = event
                break
        kill_with_its_uplink(room)
        self.machine.note("visit", act="record", began=began, saved="mark" in answer,
                          refused=answer.get("refused"), **who)

    def try_a_change_in(self, outage: Fault) -> None:
        """With the newest revoked token too, of which the gateway may not have heard."""
        machine, back_s = self.machine, outage.at_s + outage.for_s
        machine.sleep_until(outage.at_s + NEWS_S)
        bait, operator = machine.mint("operator"), machine.mint("operator")
        tries = [machine.tickrec("revoke", bait["id"], "--token", token["token"],
                                 "--gateways", self.gateway)[1] | {"ended": machine.now()}
                 for token in (*self.revoked[-1:], operator)]
        machine.sleep_until(back_s + 2 * NEWS_S)
        _, later = Web(machine, self.web.certificate).ask(bait["token"], "GET me")
        machine.note("change_in_outage", tries=tries, back_s=back_s, later_status=later["status"])

    def keep_visiting(self) -> None:
        for outage in self.machine.plan.times_with_too_few_recorders():
            self.machine.thread(self.try_a_change_in, outage)
        for visits in itertools.takewhile(lambda _: self.machine.under_load(), itertools.count()):
            if visits % VISITS_FOR_EACH_REVOCATION == 0:
                self.revoke_another()
                self.visit_unsafely()
                self.open_a_room()
                marks = []
            marks = marks or self.machine.tickrec("marks", "--limit", 5)[0].get("marks", [])
            if marks and (mark := marks.pop())["holders"]:
                self.visit(mark)
            time.sleep(GAP_S)
