# A patch's files are served beside the recording

**The problem.** In Godot nearly every fix is a script or a data file. A patch got each file from the recording, so such a fix made "no difference".
Assets helped only a server that is linked again with them, and then gave "Differs" at step 0, in the engine's table of objects.

## Where the files go

| Option | |
|---|---|
| Link them into the library, as assets | A link of Godot takes a minute, and 415 MB would go to a worker with each edit |
| Rewrite the log's readings | A file of another size is read in other runs, and perhaps in other steps, for which the log has no answers |
| **Answer each call about the file, before the log is asked** | Chosen. `ServedFiles` has about 250 lines, and works for a proof's other plays too |

A user's path is fitted to the room's by its end, since Godot opens every file by its whole path on the room's machine. One pass over the log finds the fit, and the first step that any answer would change.

**A wrong guess.** The first version went by paths alone. A model tester had a room read the file through a link, and got `identical`. Each open already logs a status, so paths with one
device, inode, size and time now count as one file, and a link's reading names its target. A hard link whose other name the room never used still cannot be seen, so a folder with unused files then gives no pass.

## The verdict

| Option | |
|---|---|
| Compare values, as for any patch | Godot differs at step 0 after any edit |
| Tell an interpreter from data by the number or the kind of the differences | A script's line numbers are few plain integers. A comment would then "Differ" |
| Ignore the paths that differ as the file is read, and go on by values | An interpreter's counters differ later too |
| **If values differ in a step that used a changed file, compare no more of them** | Chosen. It needs no guess, and its worst answer is `inconclusive` |

An edit that leaves the same values, such as a comment in a file that is parsed and dropped, still passes.
A server that sends nothing would leave `damage 10` against `damage 9999` in doubt. So a field that goes from a number which the edit removed to one that it added is a difference.

A proof needs no luck excluded if the patch changes nothing before the failing step. That cannot be known without values, since the patch may have moved hidden dice. So such a fix must always pass plays that the original fails.
On Godot, a script's fix and a data file's each passed 103 other plays, of which the original failed 96. They took 138 s and 102 s with four jobs, on a busy machine.

**Not done.** A fix whose packets differ over 2 s before the first failure is `inconclusive`, since it cannot take the world over just before that. Nothing can be deleted from a folder.
