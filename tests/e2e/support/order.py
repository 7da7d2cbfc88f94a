"""Orders the tests for several workers, by the times in seconds.json.

Run this file on the JUnit reports of a whole run to write those times again.
"""
import collections
import itertools
import json
import math
import sys
from pathlib import Path
from xml.etree import ElementTree

import pytest

TIMES = Path(__file__).with_name("seconds.json")
LONGEST_GROUP_S = 90
NEW_FILE_S = 60


def deal_longest_first(items):
    """A group runs on one worker, which then sets its file's fixtures up only once."""
    seconds, groups = json.loads(TIMES.read_text()), []
    for path, of_file in itertools.groupby(items, lambda item: item.path):
        tests, name = list(of_file), f"{path.parent.name}.{path.stem}"
        each_s = seconds.get(name, NEW_FILE_S) / len(tests)
        size = math.ceil(len(tests) / math.ceil(each_s * len(tests) / LONGEST_GROUP_S))
        groups += [(each_s * len(group := tests[first:first + size]), group)
                   for first in range(0, len(tests), size)]
    groups.sort(key=lambda group: -group[0])
    items.clear()
    for number, (_, group) in enumerate(groups):
        for item in group:
            item.add_marker(pytest.mark.xdist_group(str(number)))
            items.append(item)


if __name__ == "__main__":
    measured = collections.Counter()
    for report in sys.argv[1:]:
        for test in ElementTree.parse(report).iter("testcase"):
            measured[test.get("classname")] += float(test.get("time"))
    whole_seconds = {name: int(measured[name]) + 1 for name in sorted(measured)}
    TIMES.write_text(json.dumps(whole_seconds, indent=0) + "\n")
