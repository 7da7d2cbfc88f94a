# A full third zone kept marks from moving
Kind: hang. State: fixed.

**Found by** a model tester.

**How it showed.** In `full-zone-stops-balancing`, a recorder stayed at 54 MB of a budget of 20 MB, and F8 was refused with shares a quarter full. With 12,000 marks, 1,800 orders failed each second.

**Cause.** A mark was moved only if it needed no repair. But each wanted a copy in the full zone, for ever.

**Fix.** A move goes before a copy that its mark can do without. The case still failed then: small holds had got into the full zone, and the drop of their spares waited for the same copy. So drops go before it too.
A recorder that has refused a copy is offered no such one for a second, unless that is under half the size, or it reports room.
At first it was offered none. Large released marks that fitted nowhere then starved the repair and drain of small ones, as a second model tester found (`refused-marks-starve-drain`).

**Cost.** A third zone, or a released mark's further copy, comes later if it fits only by what it shares, or by thinning, while copies of its size are being refused.

**Test.** `NoRoom.AFullThirdZoneStopsNoMoveAndIsSeldomAsked`, `NoRoom.LargeReleasedMarks*` and `RepairPlanTest.ASpareOfOneHold*`.
