# A renewed room.toml kept a retired address in silence
Kind: promise. State: fixed.

**Found by** a model tester of the fix that keeps added addresses.

**How it showed.** An address was replaced in studio/server.toml alone. The room's new file had the new one and the retired one, and nothing said so. No effect on rooms was measured.

**Cause.** The two files do not show whether an address was added to one or removed from the other.

**Fix.** The command names each address that it keeps from the old file alone, and the manual says to take a retired one out of both. It is still kept: a dead address costs a room a retry, and a lost one may cost its recording. Taking operator.toml for the list that `init` wrote was considered, but operators edit that too.

**Cost.** None.

**Test.** `test_a_rooms_new_file_has_the_addresses_that_were_added_to_the_old_one` in tests/e2e/cluster/test_tokens.py, whose last line was seen to fail without the fix.
