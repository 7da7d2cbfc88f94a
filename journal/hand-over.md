# Handing a world to a patched build

## The problem

A patch moves code, so the original's world is full of wrong pointers, and its raw hash can never
match. The report must still give the exact first step that differs, raise no false alarm, and never
compare garbage. Figures are from `hand-over-bench` on a shared, busy AMD EPYC virtual machine.

## Read the schema as data

The schema could have been functions that the game runs to list its fields. Instead it is constant
tables, read from the library's file, and `src/state/types/elements.cpp` knows how libstdc++ lays out its
containers. That ties games to libstdc++, which they link statically anyway. In return one process
can read two builds' worlds, although both are linked at one address, and a damaged world cannot
crash its reader.

## Compare only changed pages

Ashfall Rally's 40 MB world, for each step:

| Method | Median |
|---|---|
| Every value and every word | 7.0 ms |
| Large flat tables and undescribed memory by changed pages, and the rest in full | 0.016 ms |

The first costs over three times the 2 ms that a reference room's step does. Both remain, since the
first step needs the full one. The hand-over itself took 37 ms, into memory that was not yet
populated, and comparing the builds' types 6 ms.

Raw bytes would not do even for a small fix: straight after the hand-over, 25 words of the test game
differed from an `-O0` build of the same source, and none of its values.

## Move tables, then correct every pointer

When a struct gains a field, each table of it is rebuilt in a new block, and then every word that
points into an old block is corrected. No container is rebuilt by its own rules: a vector's three
pointers, a map's links and a short string's pointer to itself are all just such words. The cost is
that a number can look like a pointer. Described numbers are left alone, and every value is compared
afterwards.

## Refuse too much rather than too little

Only debug information shows a new field in an undescribed class. It cannot show whether that class
is in the world, since a `void*` or a script may hold it. So any changed undescribed type is refused,
even one that lives only on the stack. A needless refusal costs a replay from step 0; a wrong guess
would cost a wrong answer.

## Globals

Carrying every global by name would hide the commonest patch of all, a tuned constant. Keeping the
patch's value for each global that still has its value from the file was the first rule, and it was
wrong: a counter that a constructor sets, and that the game then counts down to zero, looks untouched
and would start again. A global now keeps the patch's value only if neither the game nor the patch's
constructors wrote it, or if it is `const` and its contents differ. `days_to_opening` in
`tests/games/zoo.cpp` holds that case.

The patch's constructors allocate in a region of their own, so that the inherited heap goes on
giving the same addresses as in the original, and a patch that changes nothing leaves undescribed
memory equal too.

## Pointers that cannot be followed

Three cases first stood in the manual as limits, and each could give a wrong report with no warning.

- A lambda's symbol is its number. It is now refused if the numbers among its like differ between the
  builds, or if another one's code resembles it more than its namesake's does.
- A tagged or unaligned pointer can be found, since the fixed address is unlike any common number.
  It cannot be corrected or refused, because stale padding and random bytes make the same pattern. So
  the report names it and says that it cannot be trusted.
- Keys that move are found by their place in a node, if the debug information shows any table with
  pointers for keys. The first rule also took a vector after a zero for a node.

## Undescribed memory, once a type has changed

Adding a field moves that type's values to new blocks, and undescribed memory is compared by address. So such a patch was reported to differ from its first step,
in the allocator's bookkeeping and in the wiped old block: an undescribed 42 read as "patched 0". That ended the comparison, and hid any real difference, in a global too.

| Option | |
|---|---|
| Pass over only the moved blocks and the bookkeeping | On paper: it walks both heaps in every step, and a game that allocates soon differs anyway, as the free lists do |
| Pair undescribed members by the debug information | On paper: it covers those members and no other block, and the comparison has no debug information |
| **Compare only the globals, and say so** (ddc520e) | A real change to an undescribed member is then named as not compared, and not found |

The false difference had also been what started the control at the hand-over. The comparison now says that the heaps are apart, which does the same.
