# Some settings were silently taken for something else
Kind: promise. State: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** `data = "~/rec"`, `"$HOME/rec"`, a list or an empty text stored marks beside the settings file. `r1:7410;r2:7410` was one address.

**Cause.** Any text was a path, and any text before the last colon was a host.

**Fix.** Each is refused, with its cause. Expanding `~` was rejected: a recorder that already stores under that name would start on an empty folder.

**Cost.** Such a recorder does not start until its folder is moved or renamed.

**Test.** `tests/e2e/install/test_options.py::test_a_line_that_would_be_misread_is_refused`, seen to fail without the fix.
