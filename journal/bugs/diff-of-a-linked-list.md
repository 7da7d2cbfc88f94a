# `diff` took the square of a linked list's length
Kind: hang. State: fixed.

**Found by** a model reviewer, who stopped it on Godot after ten minutes.

**How it showed.** 40,000 nodes took 23 to 38 s and 10 GB.

**Cause.** Each value that waited to be compared had its whole path as a text, and a node's is as long as the list before it.

**Fix.** A path is a label and its holder's path, and becomes a text only if it is listed. One of over 200 parts is listed by its two ends and a count, or a large `--limit` would make the output quadratic.
`is_first_route` also walked both routes to the root, only to compare their lengths. A region now knows its depth.

| Nodes | Before | After |
|--:|--:|--:|
| 40,000 | 23 s, 10.5 GB | 0.4 s, 138 MB |
| 400,000 | Stopped at 60 s and 21 GB | 4.7 s, 674 MB |

These are single runs on a busy machine. With a path that leaves the list out, the command takes 74 MB and 157 MB.

**Test.** `tests/e2e/replay/test_diff.py::test_a_long_list_costs_no_more_for_each_node`, seen to fail without the fix.
