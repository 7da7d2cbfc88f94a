# A server's C++ library did not link if two of its files used one template
Kind: refusal. State: fixed.

**Found by** a model reviewer.

**How it showed.** `tickrec-link` stopped with ".eh_frame_hdr refers to overlapping FDEs".

**Cause.** A library's objects are joined with `ld -r --unique`, so that each function stays a piece of its own. That also kept each `.eh_frame` apart. The linker dropped the second copy of the template, but not its unwinding entry, which then described the first copy again.

**Fix.** The join's script names `.eh_frame`, so those sections are merged and pruned as usual. Removing `--unique` links too, but would merge static functions of one name.

**Test.** `tests/e2e/servers/test_linking.py::test_two_files_of_a_library_may_use_one_template`, which also throws through the template and tries a patch.
