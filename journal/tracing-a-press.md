# Tracing a press on real machines

**The question.** [On 500 machines](fleet-at-full-size.md) the burst took 2.3 s at the median, where its processor time needs about 1.3, and two guesses about the look-up were wrong.
Which calls does a press wait for, and what do the cores do meanwhile? Above 256 machines a first packet to a peer is dear, so 300 are the fewest that can say. The build notes the time of every call and connection, and some machines run `perf`.

## Five changes, each by itself

**The question.** The trace suggests five small changes, and the simulation of plays cannot judge them: it has no commands on the workers' cores, and no hosts that take time. What does each gain in a burst?
One run on 300 machines has sixteen bursts, and the build switches the five on and off between them, so that each is on in eight.

## The hard cases

**The question.** `limits.toml` last missed most of its musts on 100 machines, and saving has changed since. Where do heavy presses, the spike and a new build wait now? 100 are the fewest with several heavy rooms.
