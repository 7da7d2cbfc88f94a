# A check with other line ends was another check
Kind: promise. State: fixed.

**Found by** a model tester, with the case line-ends-make-another-check.

**How it showed.** A sweep from a checkout with CRLF marked each incident again, in another group.

**Cause.** A check is known by a hash of its file's bytes.

**Fix.** Commands read it, and the gateway hashes it, as plain text (`base/text_file.cpp`).

**Cost.** An incident that 0.2.0 marked from a file with CRLF or a byte order mark is marked once more.

**Test.** `TextFile.IsTheSameHoweverItWasSaved`.
