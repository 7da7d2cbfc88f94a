"""What a check is: a function of the evidence that yields (event, complaint) for each case that it
looks at, with no complaint if the promise held. README.md says where each promise is made."""
from collections.abc import Iterator

from record import Event

Cases = Iterator[tuple[Event, str | None]]
OK, DIFFERS, COULD_NOT_RUN, REFUSED, CHECK_FAILED = range(5)
CHECKS = {}
ABOUT_TIME = set()
ONLY_MET_IN = {}


def check(function):
    CHECKS[function.__name__] = function
    return function


def about_time(function):
    """A busy computer can break this promise, so the short run only reports it."""
    ABOUT_TIME.add(function.__name__)
    return check(function)


def met_only_in(size_name):
    """No other size of run need have a case for this check."""
    def note(function):
        ONLY_MET_IN[function.__name__] = size_name
        return function
    return note


def unless(holds, complaint):
    return None if holds else complaint


def covers(got, mark):
    return got["first_step"] <= mark["first_step"] and mark["last_step"] <= got["last_step"]
