# A thousand presses after a partition

## The problem

Presses stay pending while a room is cut off. When the network came back, 1,000 of them took 24 to 100 s to be answered. `bench/recorder/backlog.py` shows it with two
reference rooms on one core, each pressed at every step for 17 s.

## The roofline

A hold of a 30 s window names about 190 objects. Three copies of that are 25 kB and under a millisecond of processor time, and holds that go together share a sync.
So 1,000 need about a second, and TCP needs up to another to find that the path is back.

## What was built

1. **32 windows at a time, and follow-ups after them** (5003e12). Before, all 1,000 went at once, and each one's four further holds joined in as soon as it was answered.
2. **No run of the log for a press that must queue.** Each press ended a run, so each hold named up to 500 of them. A profile of the first change showed the uplinks copying those lists,
   at 7 ms a press. Such a press now waits for the next regular run.

Seconds until the last answer, on a shared computer with a load average of 12 to 190:

| | Each run |
|---|---|
| Before | 20.9, 14.6, 4.2, 19.8, 25.3, 27.0 |
| The first change | 3.9, 2.8, 14.7, 10.2; and five runs side by side took 8 to 28 |
| Both, three runs side by side | 2.2, 3.0, 7.6, 2.4, 3.9, 3.5, 5.5 |

**Two of those seven miss the 5 s.** They were not traced, and no run was on a quiet machine.

## Wrong guess

The first run of the first change took 3.9 s, and we took the matter for done. Follow-ups then gave way for 5 s at most. Whenever a busy machine made the backlog last longer than that,
they joined in and cut the rate to a third. They now give way for 30 s.

## What is left

The queue is in order of arrival, so a new press in that room waits for the backlog.
