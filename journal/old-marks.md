# Old marks on full shares

## The problem

Minutes after they were saved on nearly full shares, 118 of an audit's 664 marks took up to 5.7 s to re-run. There were two causes.
A window shares its base with the room's other marks and costs little, so it fitted when its shortcut did not. The re-run then
started up to two minutes early. And before that it waited for the shortcut, which the window's hold announces for ever.

## Options

These were reasoned about. Only the two in bold were built.

| For room | Verdict |
|---|---|
| Let a shortcut exceed the share, as a repair may | Breaks rule 13 |
| Put the shortcut in the window's hold | The answer would wait for it to be [compressed](checkpoint-schedule.md) and sent |
| Earmark an estimate for each window | A room's first mark has no estimate, and a burst shares a few shortcuts |
| **Stop all other holds short of the share** | One line, and no state |

| For the wait | Verdict |
|---|---|
| Go by the mark's time | Clocks disagree |
| Go by when the gateway first saw it | Every mark is new to a new gateway |
| **Ask the holders how long ago its maker called** | They are asked for the holds anyway |

## The choice

The last 5% of a share, or four worlds if that is less, takes only shortcuts. `bench/recorder/old_marks.py`, one run each on a shared computer:

| | Load average | Saved, of 214 presses | Median | Worst | Over 2 s |
|---|--:|--:|--:|--:|--:|
| 9acff06 | 22 | 179 | 0.81 s | 5.86 s | 14 |
| With both changes | 50 | 155 | 0.68 s | 0.83 s | 0 |

The price is in the third column: on these shares of 180 MB, the marks that no longer fit were the cheap ones without a shortcut.
In `faults.toml`, three alternate runs each, presses refused after two of eight recorders were destroyed went from 0, 1 and 0 at 9acff06
to 12, 4 and 7 at b7341d8. This is the likely cause, but was not isolated.
