# A check passed on an element that is not there
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** `for i = 1, #list do expect(list[i] ~= 0) end` skipped element 0, and took the one past the end for not 0.

**Cause.** It read as `nil`, which differs from everything.

**Fix.** It is an error where the source compares that element with a value, at once or by a variable that it never tests. So is a test of a missing `bool`, but for a loop's condition. A comparison with a neighbour, `list[i] ~= list[i + 1]`, is allowed.

**What failed.** A draft refused every such index, and so `list[9] == nil` and `if list[9] then`, which 0.2.0 answers rightly.

**Cost.** `list[9] ~= 5` of a short list must now ask first. An element that is passed to a function is still `nil`.

**Test.** `tests/e2e/checks/test_silent_passes.py`.
