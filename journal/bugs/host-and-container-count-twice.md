# A host and its container count as two machines
Kind: loss. State: fixed.

**Found by** a model tester.

**How it showed.** F8 said saved with three recorders on two computers.

**Cause.** A host went by its name, and a container by its kernel's boot id.

**Fix.** Unless `machine` is set, every recorder also gives its kernel's name. Copies, streams and keepers count recorders once that share either name. Naming hosts by their kernels was rejected, since that changes at each boot and says nothing to people.

**Cost.** A new field in `RecorderInfo`. Virtual machines that were cloned while running need `machine`.

**Test.** `Machines.RecordersOnOneKernelAreOne`.
