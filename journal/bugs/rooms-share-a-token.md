# Rooms whose tokens have one name can write each other's sessions, and fill the share
Kind: access. State: fixed.

**Found by** reading the journal.

**How it showed.** The set-up in the manual gives every room the same token.

**Cause.** A session belongs to a token's name. Limits on floods are the uplink's.

**Fix.** Weighed, and left. Such a room cannot release or edit a mark, withdraw another's hold, or change stored bytes, and a re-run checks the log's chain. It can read those sessions, add to them and fill the share, which `revoke` and a release end. A token for each machine, with its own name, keeps rooms apart today. To do so by default takes a secret for each session, which running rooms do not have.

**Cost.** None.

**Later.** Each session has [a key](../session-keys.md). The test is `tests/e2e/cluster/test_tokens.py::test_a_rooms_token_does_not_open_the_session_of_another_room`.
