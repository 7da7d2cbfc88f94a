# `release --newer-than` purged old imports after a recovery
Kind: loss. State: fixed.

**Found by** a model tester.

**How it showed.** In `newer-than-takes-recovered-import` and `newer-than-purges-recovered-imports`, a mark that was imported 45 s before a recovery was purged by `--newer-than 30s --now`. So was a recovered mark from a room whose clock was an hour fast.

**Cause.** A recovered mark was known by being imported without being an import. And its own date was taken for sure.

**Fix.** `recover` marks its holds as `recovered`, and `import` clears that. Such a mark is never surely new.

**Cost.** `release --newer-than` needs `--by-date` for recovered marks. An import that 0.2.0 recovered is still timed from that recovery.

**Test.** `test_a_recovered_import_is_not_new_but_one_that_is_imported_again_is`.
