# Confirming a patch by induction

## The problem

At 0.3.0 a harmless patch on a mark 15 minutes in took 135 s in the reference room and about 9 minutes in Brawl, whatever cores there were.
Its window took 2.3 s. The rest was the confirmation: both builds played the whole session in turns, because the log stood in for the original only from a recorded world.
The load driver hid this, since it passed `--from`.

Steps before the window were examined in three ways: a search for statics' first writes, intervals for `--from 0`, and that confirmation.

## The design

One pass plays a graft through all intervals against the log, and gives the last step up to which it is shown to be as the live room.
docs/internals/verdicts.md has its conditions. It never gives a verdict of its own on a difference, so a false alarm costs only time.

| Choice | Also considered | Why |
|---|---|---|
| The caller's cores are one more worker, behind an in-process network | A thread pool beside the Dealer, as `LaterSegments` has | One deal covers both. The caller always has the first play, so workers that all coordinate cannot wait for each other |
| The command plays the window and deals | A worker does both | Progress and the window's result need no new messages, and the trail of one attempt is where the next looks for it |
| Threads share one recording, and take turns at fetching | A connection for each | The map and the build are fetched once, and not 30 times |
| A worker gets the grafted library | It links the patch itself | It needs no debug information and no types |
| A play on the caller's cores hands over the world before a difference | The original plays there again | A window that differs at the end of a long piece would have taken up to 1.8 times as long as unsplit |
| The original plays beside the graft where the log has no hash | The induction ends there, as 0.3.0's intervals did | One unhashed step in a quarter of an hour would have left the rest on one core |

`LaterSegments` stays for checks and `history`. Those must see every step's world in order, which no segment's evidence can carry.

### What is left of the search for statics

A pass that the induction confirms skips it, since the patch's own room has filled its own statics. So a harmless patch has one pass.
If the induction ends early, the search for first writes still runs, to name the static. Leaving it out gave the same verdicts, but 42 tests of those names failed.
A verdict that will not be confirmed keeps it: with `--from`, in `bisect`, or for a patch that differs. There it mostly plays 10 s, where the pass would play the session.
When it needs all earlier steps, it asks the same pass.

One report changed. A patch that fills a cache otherwise still differs in the step that fills it, but no longer has the obstacle `static_set_up` unless `--from` is given.

## New fields

A first attempt must play from step 0, since the new field has no past anywhere else. It leaves stones on its way.
Its values were at first compared only at checkpoints, which [passed a brief difference](bugs/brief-difference-passes.md).

| Way to compare every step | Processor time | On two cores | |
|---|--:|--:|---|
| Play alone, and compare the intervals afterwards if the window passes | 3 S | 2 S | It misses the must of 1.3 S + 2 G, though a patch that differs pays nothing |
| Compare the intervals behind the leading play | 3 S | 1.5 S | It misses too, and gains only where comparing costs more than playing |
| **Play the original beside it** | 2 S | S | Chosen. In the reference room, comparing costs under 2% of the two plays |
| Treat it as `--from 0` | 2 S | S | A proof would start at step 0, and any early doubt would slow every later step |

A later attempt is grafted onto it, and follows the stones by the same pass while its window plays as a preview. It must have the first one's hash in every step. If it stops or leaves a doubt in the window, its own library plays from step 0 as before.
Only the latest attempt that it can be grafted onto is followed, since the window is played first.

## Games that log, and servers

**No watching of plays can split a game that enters an `OutsideWorld` scope.** Take a patch whose scope counts its calls, and changes the world at the 30,000th.
In every interval, a new process does exactly what a harmless patch's would. So any condition must either read the code or carry the outside state along.

| Way | Sound? | Outcome |
|---|---|---|
| The patch changes no function that opens a scope, is called in one, or calls one | No | An unchanged function may hand a scope's result to a changed one, which the original's version ignored. And a logger that is inlined into the changed function fails it |
| That, and the runtime checks that each scope leaves the world, the stack and the registers as it found them | If unchanged scopes leak no more late in a session than early | It rests on an assumption that 0.3.0 did not need, and still fails for an inlined logger |
| The induction ends at the first step that enters a scope, and not at the first build that has one | Yes | **Built.** It serves a game whose scopes are on its paths for errors. One that logs in a scope does so in its first seconds |
| A scope may only print: it changes no outside global, and calls nothing that libc remembers | Yes | Such code needs no scope. Brawl logs to a file without one, and is split |
| One process keeps the outside state, and plays only the steps that enter a scope, each from a world that an interval hands it | If no other step reads an outside global | It needs those worlds streamed in order, and gains nothing for a profiler that runs in every step. It is the next thing to try |

So a game that enters a scope still plays in one process from there, but without the original until it departs from the log.

A server can be split. Its queue of decoded inputs lies outside the world, so the original plays beside each interval, and both must put the same inputs and ask for them in the same order.
Their queues are then equal, whatever they held. But a server's stacks are in its world, and a changed function that has run mostly leaves other dead words there.
From that step on only values can be compared, and equal values do not show that the next checkpoint is the patch's own world.

| Way | Sound? | Outcome |
|---|---|---|
| Leave the stacks out of the hash | No | Many servers keep their state in the locals of `main` |
| Take dead words for equal, and start from the checkpoint | If the analysis of liveness is right for all time | It would turn a comparer's guess into a world |
| Play all intervals, and then again from the worlds that they ended with | Yes | Twice the work |
| **Overlap: each pair plays 30 steps past the next checkpoint, and must have the hash that the next has made from it** | Yes, since the patch's own worlds join exactly | Built, for any game. Dead words are written again in each frame, so the two plays run together |

If the bytes last, the first joins fail, and one interval's time is lost. That is so of a thread that has been parked since it ran changed code, and of padding that is copied from a stack to the heap.
It uses the caller's cores alone, since comparing values needs the debug information that workers are not sent.

A model tester gave a threaded server 17 patches that plant something early, use it later and wipe it before the window. None was confirmed, and each had the verdict of one core. No real game's server was tried.

## Script edits

Brawl's own room leaves a doubt in step 12, since Chipmunk hashes addresses that any new text moves. Every later comparison then walked both worlds whole, though whatever it found was to be excused by the swap from step 0.
On a session of 1,800 steps that took 125 s of processor time, of which the walks were about half.

| After the doubt | Processor time | |
|---|--:|---|
| Go on comparing | 125 s | As in 0.3.0 |
| **The own room plays alone, beside the swap** | 62 s | Chosen. Both were timed on a busy machine |
| End the own room three minutes later, as after a difference | Not built | It would miss a later crash, which 0.3.0 finds |

What is left is three plays of the session, two of them watched, and a watched step of Brawl costs about 1.5 times a plain one. So two cores cannot meet 1.3 S + 2 G.
The next step is to split the swap's pair at the checkpoints. That needs a join by something other than hashes, since a swap in a later step lays its new code elsewhere.

## Proofs

[Their plays](spreading-a-proof.md) are spread whole. A failed fix's play from step 0 is split as far as the induction reaches, by playing those intervals a second time for the check.

## Measured

These are single runs on marks at 15 minutes, on a 32-core machine that others kept at a load of 50 to 130. So the wall times are upper bounds, and the processor times say more.

| Seconds: wall; processor | 0.3.0 | Now |
|---|--:|--:|
| Reference room, harmless, 12 cores | 129 to 145 on one | 14.8; 78 |
| Ashfall, the same | 48 to 71 on one | 6.9; 34 |
| Brawl, the same | 527 to 589 on one | 22.8; 140 |
| Reference room, a difference in the window's last step, 4 cores | 3.1; 3.2 | 1.7; 3.6 |
| The same, early in the window | 2.7; 3.1 | 3.0; 3.8 |
| Reference room, a later attempt with a new field, 6 cores | 65 to 81 on one | 23; 77 |
| Ashfall, harmless, with a check from step 0, 8 cores | 29; 29 | 15; 57 |

The ranges for 0.3.0 are a model reviewer's, from another day. A patch that differs early gains nothing, since it plays on from its own world in case it crashes.

`bench/workloads/patch-loop.toml` ran on 100 real one-core workers, with marks about 30,500 steps in (S is 66 s, and G 1.95 s). No verdict was wrong.

| Seconds | Median | Worst | Of | Must |
|---|--:|--:|--:|--:|
| A confirmed pass | 7.2 | 9.2 | 11 | 6.7 |
| A patch that differs | 2.9 | 6.5 | 15 | |

So the must is missed. That run did not keep each piece's times, so the cause is not known. Three things are likely: the past begins only after the window, and finds and probes its workers again;
each play fetches up to 4 MB of log and its own checkpoint from the same three holders; and the slowest of 34 plays decides.

On a quiet machine with 28 workers, the reference room's pass took 4.9 s. Its pieces show no such wait: the window ended after 0.6 s, and each interval had its world 0.3 s later.
So on one machine the time is the steps', and the miss on 100 machines is still not explained. docs/performance.md has the quiet figures.

The past could begin beside the window. That would gain up to G for a pass, but a patch that differs would waste the whole session's processor time on workers.
A later attempt with a new field needs its past in any case, so there it does begin beside the window.

Set 1 of `bench/verdicts`, with 40 unrelated pairs, gave 0.3.0's verdict, method and first difference in all 279 cases, with and without `--press-every 100`.
The generated games now have a checkpoint every 30 steps. Of 132 patches to them, 126 were judged rightly, and six to Lua were `inconclusive`, as many as with 0.3.0. None of 30 generated proofs was wrong.

At 9e706b29 and just before, set 1 again had no wrong verdict and 198 answers of 200, and all 42 cases of earlier wrong verdicts passed. Of 162 generated patches from seed 100, 147 were judged rightly and 15 were `inconclusive`. All 12 generated proofs were right. 0.3.0 has the same counts for those.

Each condition was switched off in turn, and `tests/e2e/patch/test_induction.py` or the test of a server's decoder then failed.
Three of the first tests passed without their guards, and were rewritten.
That was repeated once pairs and the count of scopes were in, with 17 switches. The test of a pair's order of inputs passed without its guard, and was rewritten. Allowed imports had had no test.

It was repeated a third time, with 30 switches that included those of a patch's own past. These had no test that failed:

| Condition | Outcome |
|---|---|
| Step 0's hash and messages | The graft's own comparison of set-up guards it too. A new test fails once both are off |
| The order of a server's inputs, where its bytes are equal | It got a test, which failed on the real code too: [a wrong pass](bugs/input-taken-sooner-passes.md) |
| A later attempt's allowed imports and decoder, and a crash of a script's own room | Each got a test that fails without it |
| No swapped script | Still none. A swapped world lacks the logged hash, so the condition on hashes ends the induction at once |
| No patch of an older tickrec | Still none. It would need a new fixture, built by that release |
| No changed file | Still none. It should matter only on workers, which are not sent the files, and no test can make sure that one of them plays a given interval |

## Wrong guesses

- A failed fix's second try was expected to fall from 28 s to 7 s. Ashfall's wrong fix differs in step 1, so nothing of it can be split.
- The first version let the grafted library play on for three minutes after it had differed, as any patch does in case it crashes. Only the patch's own library can overturn a window, so that play now ends at its first difference.
- With one core the command still counted two, its least number of jobs. The Dealer then gave it two intervals, which each took twice as long as a worker's.
- A test that failed with its condition switched off was taken for a good one, before it had been run with the condition on. It failed there too.

## Not done

- A step's print has the order in which a server puts and takes its inputs, but that has no test. One try to pass a later attempt that takes an input sooner got the right verdict without it, since the world has a flag for untaken inputs.
- A first attempt is compared in every step even if it will differ in the window, or is for a proof. Where comparing is dear, that slows it: Brawl took 237 s on two cores, with 445 s of processor time, against a must of 106. Playing alone unless the window passes would spare a fix that.
- With a real new field, Brawl "Differs" in step 37, as in 0.3.0: its heap moves, and Chipmunk hashes addresses. The benchmark gives it a new global.
