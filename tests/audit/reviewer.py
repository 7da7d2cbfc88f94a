"""An engineer on a recorder's spare processor time, who looks into other people's marks."""
import os
import time

from desk import FLEETING_BIT, NOTHING, Desk
from record import Event

SMALL_BYTES = 4_000_000
LOOK_AHEAD_STEPS = 300  # After which clients.md calls an input lost.
ROUNDS_FOR_EACH_LOOK_AT_INPUTS = 5

# The body of a check. The patch flips a bit in step AT, and `flipped` is whether it is set.
CHECKS = {"cured": "if step.number == AT then expect(flipped, 'unset') end",
          "not patched": "if step.number == AT then expect(flipped, 'unset') end",
          "no bug": "expect(true, 'never')",
          "dodged": "if step.number == AT and not flipped then expect(false, 'met') end",
          "passed only before": "if step.number < AT or step.number == AT and not flipped then "
                                "expect(step.number < AT, 'met') end",
          "always broken": "expect(false, 'always')"}
# Notes the step of each input in WANTED, and whether a newer one of that client came first.
FIND_INPUTS = """
local wanted, newest = {WANTED}, {}
function check(world, step)
  for _, action in each(step.actions) do
    local name, before = action.client .. " " .. action.sequence, newest[action.client] or 0
    if wanted[name] then note("%s %d %s", name, step.number, tostring(before > action.sequence)) end
    wanted[name], newest[action.client] = nil, math.max(before, action.sequence)
  end
end"""


class Reviewer:
    def __init__(self, desk: Desk) -> None:
        self.desk, self.machine, self.dice = desk, desk.machine, desk.machine.dice("reviewer")
        self.check = self.machine.scratch / "check.lua"

    def ask(self, command: str, mark: Event, *arguments: object, **context: object) -> Event:
        answer, outcome = self.machine.tickrec(command, mark["id"], *arguments)
        got = {key: answer[key] for key in ("verdict", "step", "value") if key in answer}
        if answer.get("cases"):
            got["verdict"] = answer["cases"][0]["outcome"]
            outcome["on_workers"] = "--workers" in arguments
            if got["verdict"] == "error":
                outcome["error"] = f"{outcome.get('error', '')} {answer['cases'][0]['summary']}"
        if "changes" in answer:
            got["changes"] = [[change["step"], change["value"]] for change in answer["changes"]]
        self.machine.note("question", command=command, mark=mark["id"], got=got, **context,
                          **outcome)
        return answer

    def prove_a_fix(self, mark: Event, step: int) -> None:
        """The check reads the field that a patched re-run names, so that must be right too."""
        window = ["--from", mark["first_step"], "--to", mark["last_step"]]
        patch = self.desk.plant("synthetic", FLEETING_BIT, step)
        report, _ = self.machine.tickrec("rerun", mark["id"], "--build", patch, *window)
        if not report.get("first_difference"):
            return
        field = report["first_difference"]["fields"][0]["path"]
        case = self.dice.choice(list(CHECKS))
        self.check.write_text(f"function check(world, step) local flipped = world.{field} == 1; "
                              f"{CHECKS[case].replace('AT', str(step))} end")
        if case == "not patched":
            self.desk.plant("synthetic", NOTHING, step)
        both = ["--build", patch, "--check", self.check]
        place = self.dice.choice(self.desk.places) if self.desk.places else []
        self.ask("prove", mark, *both, *window, *place, case=case)
        self.ask("batch", mark, *both, *self.dice.choice(([], ["--workers"])), case=case,
                 todays=self.machine.is_upgraded())

    def look_at_hidden_state(self, mark: Event, step: int) -> None:
        """The synthetic game counts its steps in the field `steps`."""
        self.check.write_text(f"function check(world) expect(world.steps < {step}, 'now') end")
        command, *arguments = self.dice.choice((
            ["find", "--check", self.check, "--from", mark["first_step"]],
            ["inspect", "steps", "--step", step],
            ["history", "steps", "--from", step - 2, "--to", step]))
        self.ask(command, mark, *arguments, step=step)

    def follow_inputs(self) -> None:
        """Sets what `clients` says of the inputs sent at a step beside what a re-run is given."""
        sessions = self.machine.tickrec("sessions", "ashfall", "--limit", 2)[0].get("sessions", [])
        if not sessions or not (session := self.dice.choice(sessions))["kept"]:
            return
        kept = session["kept"][-1]
        step = self.dice.randint(kept["first"], kept["last"])
        said, _ = self.machine.tickrec("clients", session["id"], "--step", step,
                                       "--out", self.machine.scratch)
        clients = said.get("clients", [])
        sent = {f"{client['client']} {each['sequence']}": [each["fate"], each["applied_at"]]
                for client in clients for each in client["sent"]}
        sent = dict(list(sent.items())[:20])  # A check may make 20 notes.
        if not sent:
            return
        self.check.write_text(
            FIND_INPUTS.replace("WANTED", ", ".join(f"['{name}'] = true" for name in sent)))
        last_step = min(step + LOOK_AHEAD_STEPS, kept["last"])
        report, _ = self.machine.tickrec("rerun", session["id"], "--from", step, "--to", last_step,
                                         "--check", self.check)
        if report.get("verdict") == "identical":
            notes = [line.split()[-4:] for line in report["original"]["check"]["notes"]]
            applied = {f"{client} {sequence}": [int(at), overtaken == "true"]
                       for client, sequence, at, overtaken in notes}
            self.machine.note("inputs", session=session["id"], step=step, last_step=last_step,
                              sent=sent, applied=applied,
                              foreign=sum(client["foreign_messages"] for client in clients))

    def review(self, marks: list[Event]) -> None:
        for mark in self.dice.sample(marks, min(10, len(marks))):
            self.desk.rerun_mark({"mark": mark["id"]}, "reviewed")
            time.sleep(self.machine.plan.size.review_gap_s)
        # From step 0 a patch makes its own world, and there is no hand-over.
        if marks := [mark for mark in marks if 0 < mark["first_step"] < mark["last_step"] - 1]:
            mark = self.dice.choice(marks)
            step = self.dice.randint(mark["first_step"] + 2, mark["last_step"])
            self.prove_a_fix(mark, step)
            self.look_at_hidden_state(mark, step)

    def work(self) -> None:
        os.nice(10)  # Of this thread, and the commands that it starts.
        while self.machine.under_load():
            listing, _ = self.machine.tickrec("marks", "--limit", 30)
            self.review([mark for mark in listing.get("marks", []) if mark["origin"] == "press"
                         and mark["game"] == "synthetic" and mark["bytes"] < SMALL_BYTES])
            if self.dice.randrange(ROUNDS_FOR_EACH_LOOK_AT_INPUTS) == 0:
                self.follow_inputs()
            time.sleep(self.machine.plan.size.review_gap_s)
