# A quick loop on a large build

**The problem.** Godot's library has 415 MB, of which 270 MB is debug information. One edited line took 62 s to link, and then 72 s and 12 GB for its verdict. `inspect` took 7 s each time.
All figures are from single runs on a machine with twice as many busy threads as cores, on a mark of 30 s.

## The verdict

| Where it went | Change | Gain by itself |
|---|---|---|
| The search for a frame's live words: 37% of the profile. GDScript's loop has hundreds of jumps by a table, each with every case as its successors, and each search kept a `std::set` | The jumps of a function meet in one node, and the marks are kept in the nodes | 30 s to about 1 |
| Copies of the library: 23%. Each snapshot, trial and player had its own | `SharedBytes`: one sealed memory file, which players map. libelf gets a private mapping | About 20 s, and 12 GB to 2.7 |
| Types, read once for each `Program` | `Program::of` shares one for the same bytes. The check of a table's order uses its index. A graft's are read while it plays | About 4 s, and 3 s more where values are compared |

Together: 72 s to 21 s. A guard that never fires takes 15 s, with its confirmation. The gains are shares of profiles, and were not each timed alone.

An unused `Vector<int>` leaves a doubt about a stale pointer, after which each comparison walks both worlds whole. Those walks were spaced by the world's bytes, which gave Godot one every few steps, and no end in four minutes.
They are now spaced by its number of objects too.

**A wrong guess** was that decoding types is the cost. It was a tenth. At this size, comparing messages first would save only the 7 s that naming the fields now takes, so a message is only listed first.

### Larger worlds

The same fix, with idle nodes added to the scene. The last world has 250 MB, about ten times the first.

| Nodes | Verdict | Of that, playing and comparing | Memory | `inspect`, the second time |
|--:|--:|--:|--:|--:|
| 43 | 20 s | 8 s | 2.7 GB | 1.2 s |
| 120,000 | 30 s | 20 s | 3.3 GB | 1.4 s |
| 360,000 | 74 s | 64 s | 7.7 GB | 7 s |

Ten times the world takes under four times as long, and the profile has no search that grows with it. But naming the fields walks both worlds whole, at about 20 bytes of memory for each byte of such a world.
So where a message has already given the verdict, the walk stops after a million objects. The last world then took 45 s and 4.6 GB, where it took 75 s and 6.0 GB, at a load of about 70.
It named the message and no field. The first has 410,000 objects, and keeps its fields. A walk that starts from the changed bytes would name them in any world. Why the last `inspect` is slower was not found.

## `inspect`

The build is kept unpacked, and so are its decoded types: 6 MB for Godot. That took 7.2 s and 2.2 GB to 2.0 s and 0.6 GB, of which 0.6 s names the pointers that it prints.

| Option for a thread's variables, which are read as they are needed | |
|---|---|
| Read the debug information again for them | Any pointer's name needs them, so nearly every command would take 4 s more |
| Decode those of every function | There are 60,000 |
| **Store those that were asked for, as the command ends** | Chosen. Threads wait in few places |

The reader's own tables are stored too, so that a later variable gets the very same types. The key has the identity of tickrec's program, so the format needs no version.
Copying the cached build into a memory file costs 0.4 s. Mapping it would save that, but a cache may be on a file system that runs no code.

## The link

| Part | Before | After | By |
|---|--:|--:|---|
| Digests and names | 10 s | 9 s | Hashing several files at once |
| A first link, to measure the room for stubs | 17 s | 0 | Keeping that room in `PROGRAM.so.room`. It is checked, and gives the same bytes |
| The link, and its stubs | 15 s | 14 s | |
| Pieces and marks | 17 s | 7.5 s | Making both at once, and an index of instructions |
| All | 62 s | 33 s | |

`split --filter` was tried for the digests, and runs its filters one after another. What is left is GNU ld, and decoding 6 million instructions twice on one core.

## A second pass

One line still took 81 s, for a target of 60: SCons 25, the link 34 and the verdict 22. These are single runs at a load of 50 to 200 on 32 cores, by a trace of the scripts and by `perf`.
The program, the library and `inspect`'s output were the same before and after, byte for byte.

| Where it went | Change | Before | After |
|---|---|--:|--:|
| The build's own link. mold names each archive member, and `tickrec-cc` ran two programs for each of 800 | Each file is looked at once | 18 s | 6 s |
| Looking for a game's definition in 950 MB of archives | `grep -a`, which does not first rewrite the zeros | 0.65 s for the largest | 0.24 s |
| `tickrec-link`, before the linker: three `objcopy`s that each read 320 MB, and the inputs' digests | A note is cut out by its offset. The digests are checked beside the names | 7.0 s | 4.4 s |
| Stubs: searches among 6 million instructions of 136 bytes, and a `multimap` of calls that was made twice | A bitmap of their starts with counts, and one sorted vector | 6.9 s | 3.9 s |
| Marks | The same bitmap | 7.0 s | 5.5 s |
| A graft's link followed its checks | Side by side, for a large build | 4.0 s | 2.5 s |
| Each new member and offset scanned all records for their holders | An index of the records around each struct | 2 s of a verdict | Under 0.5 s |
| The same, in `inspect` | | 2.1 to 2.4 s | 1.65 s |
| The bounds of literals: four decodings of the whole table of pieces, and their sorts | No debug pointers, and no addresses in the code | 1.5 s of a script's verdict | Not timed alone |
| Frost Arena's check, which was 73% of a proof's profile | It finds each enemy's members once | 3.2 s for a play | 2.8 s |

**A wrong guess** was that SCons's 25 s were SCons's own. Half of them were ours.

What is left, in order: GNU ld, 10 s, mostly for debug information. The types of the patch and then of its graft, 3.5 s each, of which a third is libdw sorting line tables to give a file's name.
Decoding the code three times, 2 s each. Freeing memory as the command ends, 2 s. SHA-256 by coreutils, which does not use the processor's instructions, 3 s. The aim of 15 s needs a link that leaves the unchanged objects alone.

**Minetest's verdict** took 196 s and 3.8 GB on one core, where its bytes differed 496 steps before a value did. An unreached block leaves a doubt, so the worlds are walked whole again and again.
62% of that profile is comparing strings and noting their pages, which suggests a few very long ones, or lengths that are no lengths. They were not identified. A string whose pages are equal in both worlds need not be read.

After that pass, at 1ec84070, one line took 53 to 61 s in five runs, and `inspect` 1.3 to 1.9 s. Neither was quicker at a load of 6 than at 150, since each phase uses one core.
`inspect` spends about half of its time copying and checking the cached build and starting a player, whose map of the marked code is read whole. A script's verdict pays that for each player, which is why it misses its bound in a short session.
