# A copied server was linked from a later build's code
Kind: wrong answer. State: fixed.

**Found by** a model tester.

**How it showed.** A wrong fix was copied aside and the tree was built again. The copy then passed its check.

**Cause.** The second link used whatever lay at the noted paths.

**Fix.** The first link notes the digests of its objects, archives, thin archives' members, and sources with their headers. A mismatch is refused, since the old objects are gone. Repeating the first link and comparing bytes was rejected untried: stripping, installing and `__TIME__` change them. A program that 0.2.0 built has no digests, so it is checked only once it is built again.

**Cost.** Each link hashes its inputs, and preprocesses any sources again. Not measured.

**Test.** `tests/e2e/servers/test_linking.py::test_a_copy_never_gets_a_later_builds_code`, seen to fail at f9183b62.
