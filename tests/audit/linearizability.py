"""Looks for one order of a mark's requests that keeps to their times and explains every answer."""
import collections
from collections.abc import Iterator
from typing import NamedTuple

from record import Event

# Once it has been given up, a change may not follow one of these that began later.
WOULD_UNDO = {"edit": ("edit",), "release": ("edit", "restore"), "release_if_fixed": ("restore",),
              "restore": ("release",)}


class Mark(NamedTuple):
    ticket: str = ""
    status: str = ""
    released: bool = False


class Prefix(NamedTuple):
    """The start of an order. Its two sets of requests have a bit for each."""
    answered: int
    unanswered: int
    mark: Mark


def after(mark: Mark, request: Event) -> Mark | None:
    """What one server would make of the mark, or None if it would have answered otherwise."""
    act = request["act"]
    if act == "read":
        return mark if mark == Mark(*request["shown"]) else None
    if act == "edit":
        fits = not mark.released and request["was"] in (None, mark.ticket)
        return Mark(request["ticket"], request["new_status"]) if fits else None
    if act == "release_if_fixed" and not mark.released and mark.status != "fixed":
        return None
    return mark._replace(released=act != "restore")


def first_missing(bits: int) -> int:
    return (~bits & bits + 1).bit_length() - 1


class Search:
    """A request's `effect` is True, False, or None if its sender never learnt."""

    def __init__(self, requests: list[Event]) -> None:
        self.answered = sorted((each for each in requests if each["effect"]), key=lambda e: e["t"])
        self.unanswered = [each for each in requests if each["effect"] is None]
        # Those that may come next while this one is the first to end of all that are left.
        self.rivals = [[place for place in range(first, len(self.answered))
                        if self.answered[place]["began"] <= request["t"]]
                       for first, request in enumerate(self.answered)]
        self.too_late_after = [sum(1 << place for place, other in enumerate(self.answered)
                                   if other["act"] in WOULD_UNDO[lost["act"]]
                                   and other["began"] > lost["t"]) for lost in self.unanswered]

    def longer(self, prefix: Prefix) -> Iterator[Prefix]:
        first = first_missing(prefix.answered)
        for place in self.rivals[first]:
            mark = not prefix.answered >> place & 1 and after(prefix.mark, self.answered[place])
            if mark:
                yield Prefix(prefix.answered | 1 << place, prefix.unanswered, mark)
                if self.answered[place]["act"] == "read":
                    return  # Nothing is gained by putting it off.
        for place, lost in enumerate(self.unanswered):
            if (lost["began"] <= self.answered[first]["t"] and not prefix.unanswered >> place & 1
                    and not prefix.answered & self.too_late_after[place]
                    and (mark := after(prefix.mark, lost))):
                yield Prefix(prefix.answered, prefix.unanswered | 1 << place, mark)

    def unexplained(self) -> tuple[Event, Mark] | None:
        """The answer that the longest order leaves out, and the mark as that order leaves it. A
        prefix that needs more unanswered requests than another to the same place is not tried."""
        longest = Prefix(0, 0, Mark())
        waiting, seen = collections.deque([longest]), collections.defaultdict(list)
        while waiting:
            prefix = waiting.popleft()
            if first_missing(prefix.answered) == len(self.answered):
                return None
            ways = seen[prefix.answered, prefix.mark]
            if any(way & prefix.unanswered == way for way in ways):
                continue
            ways.append(prefix.unanswered)
            longest = max(longest, prefix, key=lambda each: each.answered.bit_count())
            for longer in self.longer(prefix):
                is_as_short = longer.unanswered == prefix.unanswered
                (waiting.appendleft if is_as_short else waiting.append)(longer)
        return self.answered[first_missing(longest.answered)], longest.mark
