# A note that was not UTF-8 lost good letters too
Kind: promise. State: fixed.

**Found by** a model tester.

**How it showed.** In Latin-1, "5×12 hits" was saved as "52 hits".

**Cause.** The library's conversion dropped the bytes after a bad one.

**Fix.** Each bad byte becomes "?". U+FFFD could take a note past its limit.

**Cost.** None.

**Test.** `Marks.ANoteThatIsNotUtf8IsStillSaved`.
