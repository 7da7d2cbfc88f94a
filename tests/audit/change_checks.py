"""Checks of rules 25 to 31, on what triage.py asks."""
from checking import OK, Cases, about_time, check, covers, met_only_in, unless
from evidence import Evidence
from linearizability import Search
from outage_checks import percentile
from plan import CLONE_PORT
from record import Event
from web import NO_ANSWER

FAILOVER_S = 2


@check
@met_only_in("changes")
def changes_and_reads_are_linearizable(evidence: Evidence) -> Cases:
    for requests in evidence.all_by("triage", "mark").values():
        stuck, mark = Search(requests).unexplained() or (None, None)
        for request in requests:
            yield request, unless(request is not stuck, f"it cannot follow {mark}")


@check
@met_only_in("changes")
def no_contested_mark_runs_out_of_edits(evidence: Evidence) -> Cases:
    """A record of nothing but refusals would be linearizable too."""
    for edit in evidence.all_by("triage", "act")["edit"]:
        yield edit, unless("a mark takes up to" not in edit.get("error", ""), "it was refused")


@check
@met_only_in("changes")
def a_repeat_gets_the_first_answer(evidence: Evidence) -> Cases:
    for repeat in evidence["repeat"]:
        if NO_ANSWER < repeat["status"] < 500:
            yield repeat, unless(repeat["status"] == repeat["first_status"], "it got another")


@check
@met_only_in("changes")
def a_mark_comes_back_whole_from_the_bin(evidence: Evidence) -> Cases:
    reruns = {rerun["mark"]: rerun for rerun in evidence.all_by("rerun", "why")["restored"]}
    for mark in map(evidence.saved.get, evidence.all_by("triage", "mark")):
        rerun = reruns.get(mark["mark"])
        yield rerun or mark, unless(rerun and rerun["code"] == OK and covers(rerun["got"], mark),
                                    "it did not re-run whole")


@check
@met_only_in("changes")
def a_copy_of_a_recorder_takes_no_mark_and_no_seat(evidence: Evidence) -> Cases:
    for event in evidence["answer"] + evidence["status"] if evidence["cloned"] else ():
        named = event.get("holders") or event.get("keepers") or []
        yield event, unless(not any(address.endswith(f":{CLONE_PORT}") for address in named),
                            "it counts")


def scripts_edits(evidence: Evidence, most_recorders_struck: int) -> list[Event]:
    """Those that met no other fault than of so many recorders at once."""
    def is_mild(edit: Event) -> bool:
        return all(len(fault.machines) == evidence.plan.recorders_struck(fault)
                   <= most_recorders_struck and fault.kind != "upgrade"
                   for fault in evidence.faults_between(edit["began"], edit["t"]))
    return [edit for edit in evidence.all_by("triage", "act")["edit"] if "status" in edit
            and edit["began"] > evidence.plan.all_upgraded_s() and is_mild(edit)]


@about_time
@met_only_in("changes")
def one_failing_keeper_delays_no_edit_by_two_seconds(evidence: Evidence) -> Cases:
    for edit in scripts_edits(evidence, 1):
        is_answered = NO_ANSWER < edit["status"] < 500
        yield edit, unless(is_answered and edit["t"] - edit["began"] <= FAILOVER_S, "it waited")


def figures(evidence: Evidence) -> list[str]:
    effects = [each["effect"] for each in evidence["triage"] if each["act"] != "read"]
    reads = [read["confirmed"] for read in evidence.all_by("triage", "act")["read"]]
    lines = [f"Contested marks: {effects.count(True)} changes made, {effects.count(False)} refused "
             f"and {effects.count(None)} unanswered; {len(reads)} reads, {sum(reads)} confirmed"]
    for struck, when in enumerate(("with no fault", "with up to one recorder failing")):
        if ms := [1000 * (edit["t"] - edit["began"]) for edit in scripts_edits(evidence, struck)]:
            lines.append(f"{len(ms)} edits by HTTP {when}: median {percentile(ms, 0.5):.0f} ms, "
                         f"p99 {percentile(ms, 0.99):.0f}, the worst {max(ms):.0f}")
    return lines
