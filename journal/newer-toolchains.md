# Games that are built against a newer glibc

## The problem

The manual says that a re-run needs nothing from the room's machine. But a game that was built against glibc 2.39 did not load on 2.36.
A small one that calls `strtol`, `sscanf` and `fmod` imported all three with the version `GLIBC_2.38`. Listing 2.39's symbols of versions after 2.36 showed the rest that a game may call:
the other `strto` and `scanf` functions, and `strlcpy` with its kin.

## Options

| Option | Outcome |
|---|---|
| Store the room's libc with the build | Rejected on reading. The re-run's own process would have to start on it |
| Rewrite the imports as an older machine loads the build | Rejected on reading. It would also help marks that exist, but the new `strtol` reads `0b101` and the old one does not, so the room and the re-run would run different code |
| The runtime stands in for each, when the game is linked | Chosen. Every machine then runs the same code |

The `strto` stand-ins read `0b` as C23's do. The `scanf` ones are C99's. The list must grow if a later glibc gives a new version to another function that games may import.

## g++ 13 and 14

The doctor blamed a game for `pthread_cond_wait`, which libgcc's unwinder has for code that another thread registers, and for `strfromf128` and `nl_langinfo`, which `std::format` brings in.
It now knows these. A game's own call of the first is still a fault.

This was tried with relocatable builds of g++ 13.4 and 14.4, not Debian's, and their glibc 2.39 headers. That libgcc and libstdc++ are built for a much older glibc, so they also import `dl_iterate_phdr`,
and `__xstat` for `std::filesystem`. The doctor still names those. No distribution's own g++ 13 or 14 was tried.
