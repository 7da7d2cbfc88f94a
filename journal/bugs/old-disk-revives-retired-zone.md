# An old folder brought back a replaced disk, and with it a retired zone
Kind: hang. State: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** A zone's recorder got a new disk, and was later drained. A recorder of another zone was then restored from before that. Gateways listed the first disk as silent for good, and imports and some presses waited for its zone.

**Cause.** That a recorder was replaced was only inferred, while its successor answered. Gateways expect every recorder that a folder names.

**Fix.** A gateway that forgets a recorder stores a fact of that, and takes it back if the recorder reports again. One that is only named by others is then forgotten at once. Disks that were replaced under e554561 have no such fact, and still need `drain --lost`.

**Cost.** A small fact for each disk that is replaced.

**Test.** `TwoZones.OneThatWasRetiredIsNotBroughtBackByAnOldFolderThatNamesAReplacedDisk`, seen to fail without the fix.
