# `tickrec record` took a second signal for an echo
Kind: hang. State: fixed.

**Found by** a model tester, in code that was not yet released.

**How it showed.** A script signalled the server's process, and `tickrec record` a second later. The server got only the first.

**Cause.** A signal for a whole group reaches the server twice: by itself, and through the supervisor. Any two from one sender within 5 s were taken for such a pair.
That time was long so as to cover a supervisor that is held up, and a longer hold still made two of one.

**Fix.** The two questions are now apart. A sender has half a second to signal both processes. Whether the supervisor was held up is shown by order: the server pokes it after each signal, and each copy says which poke was read last.
A copy that was waiting before the poke is an echo, however late it comes.

**Options that were not built.** Order alone fails for a service manager, which signals the first process, and the others some milliseconds later. A process group of the server's own would take the terminal from it, and a service manager would still signal both.

**Cost.** Two signals that are sent to the two processes within half a second are still one. Nothing tells them from a service manager's.

**Test.** `test_a_later_signal_for_the_other_process_is_taken_too` and `test_a_signal_for_the_whole_group_is_taken_once` in `tests/e2e/servers/test_supervisor.py`.
