# Which Lua keys are new

**Problem.** A key counted as new state only if no function of the original assigned to that name. So `state["ti" .. "red"] = true`,
or `state.promises.voice = 1` beside the original's `state.voice`, was handed over without its past. Each patch set its key in step 50
and read it in step 130. tickrec took over at step 100 and named step 130, where the patch really changes nothing.

| Option | |
|---|---|
| Wait until a key appears in the window | It misses a flag that is set before the window and only read in it |
| Any edit to a function that assigns to a table starts from step 0 | On paper, that is most fixes, and reloading would be of little use |
| Go by the names of locals | `self.tired` in two classes is one name, and a rename is a new key |
| **Go by how the code gets the table and the key** | Chosen |

One pass over a function's instructions gives each register a description, such as "the field `served` of an element of `inn.staff`".
Branches merge their descriptions. An assignment is old if the original has the same one, or computes with that key, which would raise
an error if it were missing. `x.n = x.n + 1` and `x.n = nil` never add a key. A table that globals or upvalues lead to is the same in
any function. Any other is known only within its function.

## Its cost

Of the 256 patches to the Lua game in the five sets, 112 were handed over before, and 110 are now. No verdict changed, as those rooms are young.
Three start from step 0 needlessly, and in an old room would be inconclusive: two fill a temporary table, and one changes the index
from which a key is worked out. One more is now handed over: it adds 1 to a key that is missing, and crashes either way.

## What is left

A patch can add a key without an assignment of its own: by `lua_setfield`, or by calling `set(cook, "tired")` where the original has only
`set(guest, "tired")`. A callee is a value in Lua, so which code a call runs is known only when it runs, and that was before the window.
Doubting every new call would send nearly every fix to step 0. The manual keeps that limit.
