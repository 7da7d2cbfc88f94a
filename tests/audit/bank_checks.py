"""Checks of recorded servers, grafts and placed re-runs. The truth is what a customer was sent."""
import collections
import itertools
from collections.abc import Iterator

from bank_rooms import LIMIT
from checking import COULD_NOT_RUN, OK, Cases, about_time, check, met_only_in, unless
from evidence import Evidence
from record import Event
from rooms import STEPS_PER_S

WINDOW_STEPS = 30 * STEPS_PER_S


class Statement:
    """What a bank had told its customer by one press."""

    def __init__(self, replies: list[Event], press: int) -> None:
        self.last_step = next(reply["step"] for reply in replies if reply["press"] == press)
        self.balances = {0: 0} | {reply["step"]: reply["balance"] for reply in replies
                                  if not reply["press"] and reply["step"] <= self.last_step}

    def balance(self, step: int) -> int:
        return self.balances[max(at for at in self.balances if at <= step)]

    def first_excess(self, after_step: int) -> int | None:
        return min((step for step, balance in self.balances.items()
                    if step > after_step and balance > LIMIT), default=None)


def answered(evidence: Evidence, *questions: str) -> Iterator[tuple[Event, Statement]]:
    replies = evidence.all_by("bank_reply", "bank")
    for asked in evidence["bank_question"]:
        if asked["question"] in questions and asked["code"] != COULD_NOT_RUN:
            yield asked, Statement(replies[asked["bank"]], asked["press"])


@check
@met_only_in("servers")
def a_servers_press_is_answered_and_its_mark_lasts(evidence: Evidence) -> Cases:
    answers = evidence.all_by("bank_answer", "bank", "press")
    closed = evidence.first_by("bank_closed", "bank")
    swept = {asked["mark"] for asked, _ in answered(evidence, "sweep") if asked["code"] == OK}
    for reply in evidence["bank_reply"]:
        if reply["press"] and reply["bank"] in closed:
            yield reply, unless(len(answers[reply["bank"], reply["press"]]) == 1, "not one answer")
    for answer in evidence["bank_answer"]:
        if answer["mark"]:
            yield answer, unless(answer["mark"] in swept, "no re-run at the end")
        else:
            yield answer, unless("full" in answer["text"], "not a reason that applies")


@check
@met_only_in("servers")
def a_server_reruns_as_its_client_saw_it(evidence: Evidence) -> Cases:
    for asked, truth in answered(evidence, "rerun", "sweep"):
        right = ["identical", max(0, truth.last_step - WINDOW_STEPS), truth.last_step]
        got = [asked["got"].get(key) for key in ("verdict", "first_step", "last_step")]
        yield asked, unless(got == right, f"{right} is right")
    for asked, truth in answered(evidence, "inspect"):
        balance = truth.balance(asked["step"])
        yield asked, unless(asked["got"].get("value") == balance, f"{balance} is right")


@check
@met_only_in("servers")
def a_patch_is_grafted_if_it_can_be_and_names_its_step(evidence: Evidence) -> Cases:
    """Another layout plays from step 0, which need not be kept, unless the mark was rebased."""
    for asked, truth in answered(evidence, "patch"):
        got, is_reshaped = asked["got"], "WIDER" in asked["build"] and not asked["rebased"]
        if is_reshaped and got.get("doubt") == "cannot_start":
            continue
        first = 0 if is_reshaped else asked["first_step"]
        step = truth.first_excess(first) if "FIXED" in asked["build"] else None
        right = ["differs" if step else "equivalent" if is_reshaped else "identical",
                 step and [step, str(truth.balance(step)), str(LIMIT)]]
        yield asked, (unless([got.get("verdict"), got.get("difference")] == right,
                             f"{right} is right")
                      or unless(not first or got["method"] == "graft", "it was not grafted"))


@check
@met_only_in("servers")
def a_mark_is_rebased_onto_a_build_that_plays_the_same(evidence: Evidence) -> Cases:
    for asked, truth in answered(evidence, "rebase"):
        got = asked["code"], asked["got"].get("evidence"), asked["got"].get("last_step")
        yield asked, unless(got == (OK, "same_play", truth.last_step), "it was not")


@check
@met_only_in("servers")
def only_a_servers_true_fix_is_proved(evidence: Evidence) -> Cases:
    for asked, truth in answered(evidence, "prove"):
        if truth.balance(asked["first_step"]) > LIMIT:
            right = "already_broken"
        elif not truth.first_excess(asked["first_step"]):
            right = "not_reproduced"
        else:
            right = "proved" if asked["build"] == "FIXED" else "still_fails"
        yield asked, unless(asked["got"].get("verdict") == right, f"{right} is right")


@about_time
@met_only_in("servers")
def questions_about_a_server_are_answered(evidence: Evidence) -> Cases:
    for asked in evidence["bank_question"]:
        if not evidence.in_outage(asked["machine"], asked["began"], asked["t"]):
            yield asked, unless(asked["code"] != COULD_NOT_RUN, "it was not")


@check
@met_only_in("servers")
def the_pieces_of_a_placed_rerun_play_every_step(evidence: Evidence) -> Cases:
    for rerun in evidence["rerun"]:
        got = rerun["got"]
        if rerun["code"] == OK and (pieces := got.get("pieces")):
            are_joined = all(one["last_step"] == following["first_step"]
                             for one, following in itertools.pairwise(pieces))
            yield rerun, unless(are_joined and pieces[0]["first_step"] <= got["first_step"]
                                and got["last_step"] <= pieces[-1]["last_step"], "they do not")


def figures(evidence: Evidence) -> list[str]:
    placed = [pieces for rerun in evidence["rerun"] if (pieces := rerun["got"].get("pieces"))]
    verdicts = collections.Counter(
        f"{asked['got'].get('verdict')} by {asked['got'].get('method')}"
        for asked, _ in answered(evidence, "patch", "prove"))
    split = sum(len(pieces) > 1 for pieces in placed)
    again = sum(any(piece["tries"] > 1 for piece in pieces) for pieces in placed)
    return [f"Placed re-runs: {len(placed)}, {split} split, {again} started again",
            "Banks' patches: " + ", ".join(f"{count} {name}" for name, count in verdicts.items())]
