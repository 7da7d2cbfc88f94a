# Holding a conversion against the build's own world

**The problem.** A conversion guesses: at a new field's value, at what an index means, at how long a block is. A rebase then asked only whether the check failed in the same step.
A model tester found eight ways to a wrong value or a lost bug with exit 0. In all of them the session's start was kept, so the right world could have been played.

| Option | Result |
|---|---|
| Mend each guess | Done too, since the start is often gone. It cannot give a new field its past, and the next shape would be wrong again |
| Always prefer the build's own world | Not built. After any tuning the mark would no longer have the live room's values, which the manual promises and three tests ask for |
| Refuse whatever the own world does not confirm | Not built. A tuned build nearly always plays another past, and those are what `rebase` is for |
| **Use the own world if it contradicts a guess and has the bug** | Chosen |

Three worlds of one step are compared: recorded, converted and own. A difference between the last two is put down to tuning only if its path has nothing but names, the conversion left it as recorded,
the recorded and own worlds differ there too, and no names are renumbered. Anything else is a doubt, and so is a list of differences that is too long to be whole.

The first try looked only at differing values. The comparer lists a script's numbers apart, as definitions, so a list that the `reload` hook had reset passed for tuning.

**Cost.** Every rebase plays the session from step 0 if that is kept, and the window once more. It is refused while a recorder that may have the start is silent, as a proof is.
A small game's crash in step 50,000 took 3.0 s to rebase in place of 0.7 s, on a busy machine, and its new file, which now has the start, 1.4 MB in place of 0.5 MB.
