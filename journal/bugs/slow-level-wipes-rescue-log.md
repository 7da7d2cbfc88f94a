# A slow level load wiped the rescue log of a room that then crashed
Kind: loss. State: fixed.

**Found by** a model tester.

**How it showed.** A step read 150 MiB over 3 s and crashed, with 512 MiB free, and the uplink died too. There was no mark. [The check for free space](level-fills-unsent-disk.md) had caused this.

**Cause.** Each look wrote the running step whole, so the check wanted four times the level. When it failed, the log was emptied, with the presses and the crash.

**Fix.** A step that does not fit loses its readings and nothing else. A running step is copied only while the disk has eight times its size to spare, and a failed one needs only its own size and 16 MiB. Without that, it is noted as cut short.

**Cost.** A room that is only killed in a large load, on a tight disk, has an earlier record of that step.

**Test.** `test_killed_together.py::test_unless_its_step_crashes`.
