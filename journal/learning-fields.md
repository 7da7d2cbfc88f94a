# Learning what a field means, for a rebase

**The problem.** A conversion goes by debug information. That does not say whether `int ammo[3]` is indexed by an enum, whether `unsigned flags` holds its bits,
or what a field's first value is. Model testers got a rifle with a shotgun's ammunition, and then, from the first fix, a refusal for an unrelated `float pos[3]`.

| Option | Result |
|---|---|
| Leave them as recorded (0.2.0) | Wrong values, with exit 0 |
| Refuse each array of the enum's length | Built. It refused plain commits, and did nothing for flags |
| Read the source for `ammo[kRifle]` | Not built. A mark has no source, and `pos[i]` says nothing |
| Convert in each possible way, and play each | Not built. The ways double with each field, and a value that the window does not read shows nothing |
| **Compare worlds that both builds make of the same inputs** | Chosen |

Both builds play a new room with the window's inputs, which is sampled up to 17 times. If names are renumbered or values tuned, and the start is kept, the new build's own world at the
window's first step is compared with the recorded one too. Values are known by their field, as in `Enemy::flags`, so one enemy teaches about all.

Each pair of values votes: it moved as the names did, it stayed though they moved, or neither. A tuned build plays otherwise, so some votes are noise, and an answer needs a margin.
With no answer an array is refused. An integer is left, since nearly every game has one that might hold flags.

A first value is tuned if the rooms start it differently. For what is made later, it must never vary in either room. Only a value that is still the old first one is replaced, as for
globals and scripts. A number that counts a list's elements is left, since the list is.

That was not enough: a model tester's `owner = 0` became -1, though player 0 had captured that flag (rebase-retunes-played-value). So the build's own world at that step must have the
new value too. With the start gone, a value is left if it varies in the new rooms, is an enum, or was 0, 1 or -1. Any other that play set back is still replaced, and named.

A tuned value can move the bug, and makes the play differ from the live room's. So that a mark which 0.2.0 rebased is not now refused, the recorded values are tried second.
A bisect learns only the renumbering, and only from new rooms.
