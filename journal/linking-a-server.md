# Linking a server twice

## The problem

A game is a shared library at a fixed address, with all of its state in one world. A studio's server is a program, made by its own
build system, with shared libraries and modules beside it. A trial by hand needed `ld -r`, `objcopy`, a linker script and a
false `dlopen` for ioquake3, whose module gave 123 duplicate definitions. No user would do that.

## The options

| Option | Why not |
|---|---|
| Every link through `tickrec-cc` makes a game | A build runs its own programs: CMake's probes, `configure`, code generators. And the server would no longer run by itself |
| A flag names the one link that does | ioquake3 builds its module after the server, and OpenArena in another source tree. A fix to a module would not relink the server, since `make` knows of no such tie |
| Load modules as libraries of their own, each at a fixed address | A mark would need several builds. The loader, the graft, the comparer, write marks and gdb would all have to learn of that |
| **Each link notes its command in its output, and a second link follows on demand** | Chosen. It needs the object files to stay |

Only the last was built. The user's build is unchanged but for `CC`, and one build gives both sides of every test that compares
a call with the real libc. `--build PROGRAM` relinks when the digest of the program or of a module has changed, so a stale library cannot be tried by mistake.

## Modules

The trial merged a module's globals into one section, to reset them as a block. That would hide them from the graft, which places each by its own
section. So they keep their sections, between two marker globals that are linked before and after. The markers are pieces like any other,
and keep their addresses in a graft. OpenArena's one-line fix is in its module, and is grafted.

## What went wrong

- The first rule for a system library guessed from its relocations whether its archive suits a shared library. Debian's Abseil then ended in a raw linker
  error. Now the archive is tried, and each that the linker complains of stays shared, so that the doctor can name them all.
- `-L .`, as two words, hid a server's own library from the second link.
- `regcomp` did not re-run, and the cause was not in it. It called `iswupper`, whose writes were not declared, so the write marks were removed. That looks for a debugger, which
  the sandbox refuses, and the game saw the `EACCES`. Any game could have met it.
- To learn what else a server may want of libc, one program imported the 728 names that are commonest on a Debian machine, and the doctor listed those that it refused.
  `gettext`, `err`, regular expressions and fortified `asprintf` came from that list. `sysinfo` and `open_memstream` are still refused, by name.
