# `--send-unsent` deleted the only copy of marks that were refused
Kind: loss. State: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** On full shares it printed `"saved": true`, exited 0 and removed the file.

**Cause.** As in [crash-mark-refused](crash-mark-refused.md): a refusal counted as an answer.

**Fix.** The same. The command keeps the file, gives the reason and exits 3. `Unsent.ACopyNeverWithdrawsWhatItsUplinkWentOnToAcknowledge` had expected the sender to report success on full shares, and now expects the file to stay.

**Cost.** None.

**Test.** `Unsent.ACrashThatFindsTheSharesFullIsSavedOnceThereIsRoom`.
