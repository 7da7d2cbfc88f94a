"""What a check is: a function of the evidence that yields (event, complaint) for each case that it
looks at, with no complaint if the promise held. README.md says where each promise is made."""
from collections.abc import Callable, Iterator

from evidence import Evidence
from record import Event

Cases = Iterator[tuple[Event, str | None]]
Check = Callable[[Evidence], Cases]
OK, DIFFERS, COULD_NOT_RUN, REFUSED, CHECK_FAILED, INCONCLUSIVE = range(6)
SKIPPED = 125  # By `git bisect`.
CHECKS = {}
ABOUT_TIME = set()
ONLY_MET_IN = {}


def check(function: Check) -> Check:
    CHECKS[function.__name__] = function
    return function


def about_time(function: Check) -> Check:
    """A busy computer can break this promise, so the short run only reports it."""
    ABOUT_TIME.add(function.__name__)
    return check(function)


def met_only_in(size_name: str) -> Callable[[Check], Check]:
    """No other size of run need have a case for this check."""
    def note(function: Check) -> Check:
        ONLY_MET_IN[function.__name__] = size_name
        return function
    return note


def unless(holds: object, complaint: str) -> str | None:
    return None if holds else complaint


def covers(got: Event, mark: Event) -> bool:
    return got["first_step"] <= mark["first_step"] and mark["last_step"] <= got["last_step"]


def reran_all(evidence: Evidence, got: Event, held: Event) -> bool:
    """A re-run may leave out a step whose files its room did not live to read, if it says so."""
    if held["last_step"] == evidence.unread_step(held["session"]) and got.get("outlived_live_room"):
        held = {**held, "last_step": held["last_step"] - 1}
    return got["session"] == held["session"] and covers(got, held)
