"""Checks of what an engineer is told about a moment: proofs, batches, hidden state and inputs."""
from checking import (CHECK_FAILED, OK, REFUSED, SKIPPED, Cases, about_time, check, met_only_in,
                      unless)
from evidence import Evidence
from record import Event

# For each case of reviewer.py, the verdict and exit code that checks.md gives.
RIGHT = {"prove": {"cured": ("proved", OK),
                   "not patched": ("still_fails", CHECK_FAILED),
                   "no bug": ("not_reproduced", CHECK_FAILED),
                   "dodged": ("never_exercised", CHECK_FAILED),
                   "passed only before": ("never_exercised", CHECK_FAILED),
                   "always broken": ("already_broken", CHECK_FAILED)},
         "batch": {"cured": ("passed", OK),
                   "not patched": ("failed", CHECK_FAILED),
                   "no bug": ("passed", OK),
                   "dodged": ("failed", CHECK_FAILED),
                   "always broken": ("failed", CHECK_FAILED)}}


def is_answered(question: Event) -> bool:
    return question["got"].get("verdict") != "error" and question["code"] != REFUSED


def missed_its_worker(question: Event) -> bool:
    """The batch of 9acff06 gave up when a gateway that had just started knew no worker."""
    return not question.get("todays", True) and "no worker is up" in question.get("error", "")


@check
def proofs_and_batches_give_the_right_verdict(evidence: Evidence) -> Cases:
    for question in filter(is_answered, evidence["question"]):
        right = RIGHT.get(question["command"], {}).get(question.get("case", ""))
        if right and not missed_its_worker(question):
            yield question, unless((question["got"].get("verdict"), question["code"]) == right,
                                   f"{right} is right")


@check
def a_batch_that_could_not_run_exits_125(evidence: Evidence) -> Cases:
    for question in evidence["question"]:
        if question["command"] == "batch" and not missed_its_worker(question):
            if question["got"].get("verdict", "error") == "error":
                yield question, unless(question["code"] == SKIPPED, "git bisect would be misled")


@check
def hidden_state_is_shown_at_its_step(evidence: Evidence) -> Cases:
    for question in filter(is_answered, evidence["question"]):
        if step := question.get("step"):
            right = {"find": ({"verdict": "found", "step": step}, CHECK_FAILED),
                     "inspect": ({"step": step, "value": step}, OK),
                     "history": ({"changes": [[at, at] for at in range(step - 2, step + 1)]}, OK)}
            expected = right[question["command"]]
            yield question, unless((question["got"], question["code"]) == expected,
                                   f"{expected} is right")


@about_time
def questions_about_a_held_mark_are_answered(evidence: Evidence) -> Cases:
    for question in filter(evidence.was_held_throughout, evidence["question"]):
        if not evidence.in_outage(question["machine"], question["began"], question["t"]):
            yield question, unless(is_answered(question) or missed_its_worker(question)
                                   or evidence.was_too_old_to_open(question), "it was not")


def misreport(fate: str, said_step: int | None, applied: list[int] | None, last_step: int) -> str:
    """`applied` is the step in which a re-run up to `last_step` met the input, and whether a
    newer one had come first."""
    if not applied:
        return "no step applied it" if said_step is not None and said_step <= last_step else ""
    step, was_overtaken = applied
    if said_step != step:
        return f"step {step} applied it"
    return "a newer one came first" if was_overtaken and fate != "late" else ""


@check
@met_only_in("long")
def inputs_are_called_late_or_lost_as_the_log_shows(evidence: Evidence) -> Cases:
    for inputs in evidence["inputs"]:
        yield inputs, unless(not inputs["foreign"], "a bot is said to have had a false message")
        for name, (fate, step) in inputs["sent"].items():
            wrong = misreport(fate, step, inputs["applied"].get(name), inputs["last_step"])
            yield inputs, unless(not wrong, f"input {name} is not {fate} at {step}: {wrong}")
