# A hang's fix was no longer proved once its mark was widened
Kind: verdict. State: fixed. [A finished step now gets longer](parallel-load-never-reruns.md).

**Found by** a model tester, on e554561 too.

**How it showed.** A step took 12 s, and the room went on. After `mark ID --after 10s`, `prove` said `not_reproduced` for a true fix.

**Cause.** A stall was known only as the window's last step. Elsewhere the original was not played, since the patch repeated the live room's hashes.

**Fix.** A proof with no check plays the original into the marked step of a hang, wherever that lies, and the patch plays on to the window's end.
Other commands need the original's later steps, so they still ask for a longer `--step-timeout`. A worker has no such option, so the widened mark stays `saved`.
To wait for as long as the live room did would take that time from the log, and was not tried.

**Cost.** None.

**Test.** `tests/e2e/patch/test_stalled_steps.py::test_so_it_is_once_its_mark_is_widened`, seen to fail without the fix. The test after it is expected to fail.
