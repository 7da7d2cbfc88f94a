# The manual left out a step of the upgrade, and a library that the tarball needs
Kind: promise. State: fixed.

**Found by** a model tester.

**How it showed.** A recorder of e554561 that was drained through a new gateway was called safe to stop, and clients' frames and screenshots that no mark held went with it. Marks lost nothing. And with the tarball on a machine without `libzydis4.0`, no game linked.

**Cause.** The old recorder can neither report nor copy those pieces, as in any drain of e554561. Debian has no static Zydis, and only the .deb named it.

**Fix.** The changelog says to upgrade a recorder before draining it, and the set-up names the library. Refusing to drain an old recorder was considered, but would stop an operator from emptying a failing machine during an upgrade.

**Cost.** None.

**Test.** None: only the manual changed.
