# A third server, by the manual

Recording was built around OpenArena and Minetest, so it might have suited only those. A model that wrote none of it took Debian's DDNet 16.4 through
[the manual](../docs/servers.md), from an installed prefix, on a cluster of three recorders with only loopback. DDNet has six threads, and uses SQLite, OpenSSL and libcurl.
Four scripted players, built on its own network code, played for 36 s. Its real client and long sessions were not tried.

Unchanged but for its libcurl, it was recorded and re-ran exactly. With F8 and the input calls added, a player's mark re-ran in 1.2 s, and a one-line patch to jumping
was grafted and proved with no `--ignore`. At 50 steps a second it used 3 to 4% of a core.

| Found | Since |
|---|---|
| With Debian's libcurl the second link failed, and named no library | The doctor names it. A user must still build a small libcurl, as was done here |
| The doctor called Debian's OpenSSL unsafe, for `shmget` and `mlock` | Fixed in 1d5056bb |
| No patch was grafted, for "another world at step 0". A graft's write marks had overwritten a table in OpenSSL's code, so SHA-256 was wrong | Fixed in d0ac4853 |
| The build puts its git revision in the program, so a committed fix differs at step 0 | The report is true, and names it. Keep such a stamp as it was |
| A vector of anonymous unions is reported by a byte, as `m_Pos[1]: original 64`, and not as `m_Pos.y` | Open at 96d3a2d1. The verdict and step are right |
