# "Share full" was said at 72%
Kind: wrong answer. State: fixed, for the likely cause.

**Found by** a model tester, in one seed of two of [a flood with faults](flood-with-faults-refuses-more.md). That run was not traced, and it did not happen again.

**Cause.** The refusal's conditions were read again, for any way to it under 80%. One has that run's figure: six recorders at 96% and two new disks make 72%.
A press waited only while a recorder said that repair was filling it, which a new one says for 15 s, and then for 5 s after each copy. That run paused its gateways for 6 s. And a refusal counted as `shares_uneven` only if those that refused were under 90% full.
So with late gateways the press was refused at once, as "the share is full", with advice to release marks.

**Fix.** The hold works out how much the shares that answered could hold if marks were spread evenly: a share that is larger than the others can have only one copy of each mark. Under 80% of that, it never says "full".
Beside recorders from which any gateway would move marks, a press waits 7 s for that. If none has moved by then, it is refused as `shares_uneven`, still within 10 s.

A room whose settings name no gateway does not wait, since nothing would move. The other way is a disk that live rooms have filled, which [is open](flood-with-faults-refuses-more.md#still-so).

To wait without an end would save more presses, but with every gateway down a tester would get no answer.

**Cost.** Such a refusal takes 8 s. It uses the pauses that a waiting press already has.

**Test.** `TwoNewDisksOfEight.*`, and `HoldMaker.SaysFullAtOnceIfTheRoomThatIsLeftCouldNeverHoldThreeCopies` for the other side.
