# A mark stayed "unreachable" after all its holders were given up
Kind: verdict. State: fixed.

**Found by** a model's reading of the code.

**How it showed.** In a test, three holders died and each got `drain --lost`. The gateway that had known them went on listing the mark as `unreachable`, and could deny no unknown id.

**Cause.** A gateway never forgot a recorder that had an unreachable mark, even on an operator's word.

**Fix.** One that is given up is forgotten all the same. If it comes back it lists everything again, and the mark is repaired.

**Cost.** None.

**Test.** `Operations.AMarkIsLostOnceAllItsHoldersAreGivenUpAndComesBackWithOne`, seen to fail without the fix. Two older tests released such a mark as `unreachable`, which it now is for only half a second. They wait, and release it as `lost`.
