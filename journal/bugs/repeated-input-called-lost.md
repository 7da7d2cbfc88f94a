# `clients` called applied inputs lost
Kind: wrong answer. State: fixed.

**Found by** a model tester.

**How it showed.** A server applied an input twice while the next was late. Or a client's picture stood still for 15 s.

**Cause.** Two applications in a row were taken for a sequence number that had wrapped. The step on the screen was taken for the time of sending.

**Fix.** A repeat with no other input between is the same input, if the client numbers its inputs. An input is lost only if the log reaches 3 s past the latest step at which it can have left, and a message only if the frames begin before it could have come.

**Cost.** Inputs from late in a long freeze are `unknown`, though the log that would tell is kept.

**Test.** Three tests in `src/rerun/client_views/matcher_test.cpp`: of an input that is applied again, of a screen that stands still, and of a message that came long before.

**Also shown by** frozen-screen-inputs-lost.
