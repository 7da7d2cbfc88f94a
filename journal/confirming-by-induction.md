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

## Wrong guesses

- The first version let the grafted library play on for three minutes after it had differed, as any patch does in case it crashes. Only the patch's own library can overturn a window, so that play now ends at its first difference.
- With one core the command still counted two, its least number of jobs. The Dealer then gave it two intervals, which each took twice as long as a worker's.
