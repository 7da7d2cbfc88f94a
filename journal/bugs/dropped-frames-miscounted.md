# Dropped frames were counted as one batch of no client
Kind: wrong answer. State: fixed.

**Found by** a model tester.

**How it showed.** Clients were told of 768 dropped batches. `clients --list` counted 6, and `--client 1` none (dropped-frames-miscounted).

**Cause.** The uplink merges batches into one piece, and counted the piece.

**Fix.** Each upload in a piece counts under its own client, also when a stored piece goes out of reach. `--client` shows the uploads that a crowded report could not tell apart.

**Cost.** The uplink remembers 16 bytes for each stored batch.

**Test.** `Streaming.EachBatchOfADroppedPieceOfFramesCountsForItsClient`.
