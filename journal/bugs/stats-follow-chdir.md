# `record --stats FILE` was written to the server's folder
Kind: small. State: fixed.

**Found by** a model reviewer, with Godot's `--path`.

**Cause.** The path was opened after the server's `chdir`, which the host shares.

**Fix.** It is made absolute before the server starts, as `--folder` and `--config` are.

**Test.** `tests/e2e/servers/test_record.py::test_its_figures_go_where_they_were_asked_for_though_it_changes_its_folder`.
