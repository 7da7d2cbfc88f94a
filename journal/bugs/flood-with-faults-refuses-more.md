# A flood of presses under faults is refused as `share_full`
Kind: refusal. State: open.

**Found by** a model tester, with 120 presses a second on eight small, full recorders, while two were destroyed, three cut off and then all crashed. 0.3.0 said "share full" at 72%.

**How it shows now.** Two runs of each version on one computer, with about 12,400 presses a run:

| | 0.3.0 | 8066c02c |
|---|--:|--:|
| Saved | 10,652; 11,610 | 8,170; 9,343 |
| Refused as `share_full` | 37; 5 | 2,735; 1,377 |
| Of those, with the shares under 80% full | 0; 1 | 0; 0 |
| Refused as `not_taken` | 0; 0 | 26; 96 |
| No answer in 10 s, cut-off rooms included | 479; 0 | 824; 858 |

So no refusal came early, but the shares were full for longer, and both runs failed Answered. No saved mark was lost.

**Cause.** Not traced. The refusals came just after the partition and a burst of releases. Releases now wait for leases, and presses wait for recorders that are down, so either may keep the shares full.
The early refusal of 0.3.0 is not traced either. Two empty replacements among eight recorders make 75%, and a mark needs room on three.

**Test.** None yet.
