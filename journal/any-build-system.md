# Building a game with any build system

## The problem

An engine with a Makefile had to be moved to CMake, or copy some seventy linker options and two steps after the link. A project that used
`FetchContent` built all of tickrec unoptimised, which was reported to take 24 minutes of CPU.

## The choice

| Option | Result |
|---|---|
| pkg-config | It can give options, but cannot add write marks, assets or the revision after the link. Nor can it undo a Makefile's `-pie` or `-s`. Not built |
| A wrapper that makes every link a game | A Makefile also links generators and configure tests. Not built |
| A wrapper that makes a game of the link whose inputs define one | Chosen: `tickrec-cc` |

`tickrec_add_game` links through the same script, so the recipe is written once. The script takes the list of wrapped functions from the
runtime's own symbols. It is a shell script so that a project which fetches the SDK has it before anything is built.

As part of another project, tickrec now builds only what that links, with `-O2`. Orchard and its server took 98 build steps and 106 s of CPU
on a busy machine. The `tickrec` program is no longer among them, and a library that only it needs may be absent.

## What went wrong

The first version did not look inside response files, so a long link was not seen to be a game's.
