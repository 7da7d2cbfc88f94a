# `tostring` of a pointer gave its target's contents
Kind: verdict. State: fixed.

**Found by** a model tester, for a `shared_ptr`.

**How it showed.** A check that kept `tostring(w.target)` from step to step passed when the target changed to an enemy that looked alike, and failed when the target was only hurt.
So it did for a plain pointer into a `vector<Enemy*>`.

**Cause.** A smart pointer stands for what it holds, and a plain pointer that is the shortest way to its target prints that target.

**Fix.** The address follows the contents of a struct or a list, so a target that looks alike no longer passes. A target that is only hurt still changes the text.
The first fix gave the path and the address, and two model testers showed that it was worse. Checks that keep the text to watch the contents, or read an enum through it, passed in silence.
The path of such a pointer is its own name, which moves when another pointer takes a share; and a new object may get the old one's address. No one text serves both uses. A kept pointer compares by `==`.

**Cost.** Two such objects with equal contents have different texts.

**Ended by** a decision, in [typed values](../typed-values-in-checks.md): the text is true, and the manual says which one a pointer has.

**Test.** `tests/e2e/checks/test_check_places.py::test_a_pointers_text_changes_with_the_contents_only_if_it_shows_them`.
