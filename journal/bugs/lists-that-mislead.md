# A mark whose copies were all destroyed was no longer listed once the gateways restarted
Kind: verdict. State: fixed.

**Found by** reading the manual.

**How it showed.** Such a mark was said not to exist. And a press that was never saved can be listed as `lost` or `unreachable`.

**Cause.** Recorders have all durable state. With three disks gone, only the memory of running gateways named the mark.

**Fix.** A gateway that sees a mark's last disk replaced, given up or silent for five minutes stores the mark's description as a fact, on three recorders. Later gateways list it as `lost` until it is released.

Two cases have no fix. If every disk that names a mark is destroyed while no gateway runs, what is left is the same as if it had never been made; to name it on more disks would only raise the number. And a room can die just after its third copy answers, having told nobody but its tester. Its holders then know exactly what they would if the third had never answered. To hide the unsaved press would hide that saved mark too, which is worse.

**Cost.** A new field of `Fact`. A gateway of e554561 shows such a fact as an empty edit, if the mark turns up again.

**Test.** `LostCopies.LeaveAMarkThatLaterGatewaysListAsLostUntilItIsReleased`, and `tests/e2e/cluster/test_lists.py::test_a_mark_that_a_gateway_saw_lose_every_disk_is_listed_by_the_next`. Then expected to fail, in that file: `test_a_mark_that_lost_every_disk_is_listed_as_lost_by_a_new_gateway`.

**Later.** [The ledger](../changes-in-the-ledger.md) settled the rest: saved marks are enrolled, and only those are listed as lost. The test is now `test_a_mark_that_lost_every_disk_is_listed_as_lost_by_a_new_gateway`.
