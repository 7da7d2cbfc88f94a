# Another file of a module's name was taken for it
Kind: wrong answer. State: fixed.

**Found by** a model tester.

**How it showed.** A server opened `2/game.so`, and ran the code of `1/game.so`, which had been named with `--module`.

**Cause.** Only the end of the path was compared, since modules are installed and copied. Their bytes cannot tell either: `strip` changes them.

**Fix.** The host compares what `tickrec-cc` noted in both files, which a copy keeps. For any other file `dlopen` fails, and the room says why. Only that is logged, so a patch to a module still opens it.
The named file is accepted even if it has been built again, or a rebuild would end a running playtest at its next map.

**Cost.** The host reads each module as it starts. It cannot check a name with no folder, or a `PROGRAM.so` that was copied away, whose modules are the ones inside it.

**Test.** `tests/e2e/servers/test_linking.py::test_another_file_of_a_modules_name_is_not_taken_for_it`, seen to fail without the fix, and `test_but_an_installed_copy_is`.
