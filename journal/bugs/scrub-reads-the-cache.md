# The scrub reads the page cache, and misses rot in a mark's log
Kind: loss. State: fixed.

**Found by** a model tester.

**How it showed.** A small object was damaged on the device. The scrub passed it, and the mark was gone once two other machines were lost.

**Cause.** `posix_fadvise` forgets only whole folios, and the range was that of one entry.

**Fix.** `forget_cached` widens its range to 2 MiB bounds. A batch forgets all its ranges before it reads any.

**Cost.** The scrub drops up to 4 MiB of neighbouring cache for each range.

**Test.** `RealDisk.ForgetsARangeThatIsLessThanAPage`. It is skipped on a file system with no device.
