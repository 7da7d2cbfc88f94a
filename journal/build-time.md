# Shortening the first build

## The problem

`./run build demo` took 42 minutes of processor time at a95e6c1, and the tree has grown since. Compiling fmt once (7cecc68) came first.

Eight files of eight folders were then the sample: `uplink/mark_job`, `gateway/repair/repair_plan`, `gateway/api/catalogue_routes`, `recorder/store/store`,
`cli/status_command`, `rerun/replay/replay`, `state/types/locator` and `sdk/capture/mirror`. Figures are their summed processor time with GCC 12, one run
each, on a machine that others were using. The same files took 60.5 and 64.6 s in two runs, so a difference of 5% means nothing.

| Change, by itself unless it says "and" | Seconds |
|---|--:|
| None | 60 to 65 |
| Only parse (`-fsyntax-only`) | 37 |
| `-g0` | 61 |
| `-O1`, `-Os`, `-O0` | 54, 53, 47 |
| Precompiled standard, fmt and protobuf headers | 54 |
| The same with nlohmann JSON too | 58 |
| Precompiled headers, and GCC's garbage collector put off | 44 |
| **And fmt's large templates compiled once** | **39** |
| And `-fno-semantic-interposition -fvisibility-inlines-hidden` | 40 |

The whole build was estimated from every eighth of its files, with both trees compiled at the same time: 37 minutes (±4) for the 362 files of
a95e6c1, and 18 (±3) for the 424 of 8c3df4a. That includes compiling fmt once.

## What was learnt

The guess was that precompiled headers alone would halve the time. They saved a sixth. GCC's collector starts at 128 MB, and the loaded header is
126 MB, so it probably walks all of that at once. Putting it off raised the largest file's peak from 563 to 667 MB.

`nm` over all object files showed where code generation went. 22 files each had all of `vformat_to`, because one formatter called `format_to`.
About a hundred had the code that parses a width and a precision for a step or an id, which no caller gives. A log call formatted each field in
line; it now passes them to one function.

A lower `-O` buys little and would slow the product. A unity build was not tried: many files use the same names in their anonymous namespaces,
and every edit would recompile a whole folder. What is left is mostly coroutines and containers, spread thinly.

## Costs

- With GCC, a missing `#include` of a common header no longer fails the build. `tools/tidy` and the sanitizer builds still find it.
- Every file sees more of `std`. One function named `quoted` lost to `std::quoted`, and failed to compile.
- Two false warnings about the standard library appeared, and the code was reworded.
- A precompiled header is not reproducible, so checkouts share a cache only because ccache gives them the same one.
