# An option with an empty value took the next option for its value
Kind: verdict. State: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** `rerun --ignore= --build=patch.so` said "Identical", of the recorded build. `edit --owner= --status=open` left the mark fixed.

**Cause.** CLI11 reads `--name=` as `--name`, and then takes any word for its value.

**Fix.** `--name=` is given an empty value, as `--name ""` is. An unquoted empty variable has the same effect, so an option that is followed by another of the command's options is refused too.

**Cost.** A value that is itself an option's name must follow an equals sign.

**Test.** `tests/e2e/install/test_options.py::test_an_option_with_no_value_does_not_swallow_the_next`, seen to fail without the fix.
