# Typed values in checks

**The problem.** A check read an enum as a Lua string, a map as a list, and a `void*` or a script's userdata as a string too. A plain
value does not say where it came from. So four files guessed, from what else the step had read and from the check's own source, whether a
comparison was a mistake. Eight known issues were left. Four were silent: `goal ~= "Hunt"` passed for an enum with no such name,
`math.max` ordered enums by the alphabet, `scores[id]` took a small key for a position, and a `wchar_t*` was unequal to every text.

## Options

| Option | Result |
|---|---|
| More guesses | Each earlier one had ended one silent case and added a false error |
| Globals such as `Goal.Chase`, and strings refused | Not built. A check's top level runs before it has a build, and `State = State or {}` would change its meaning in a game with an enum `State`. Every existing check would need editing |
| **The value keeps its type, and a string is looked up in that** | Chosen. `goal == "Chase"` stays right, and a wrong name is an error in the first step that compares it |

A map has `get`, `has` and `at`, and no `[]`: either meaning of that would change some right check in silence.
A wide pointer stays a pointer and is read as a text beside one, since `#name` and `name[0]` are right today.

`==` between a number, a text and a boolean is now always an error. Before, it was one only if the check had lately read a number of C's, which
both missed mistakes and refused sound checks, depending on the order of reads. The price is `rawequal` for a script's `target == false`.

## What is still rewritten, and why

Lua 5.4 calls no metamethod for `==` between a userdata and a string, nor to ask what a userdata is as a key. So `==`, `[]`, `{}` and large
numerals are still compiled in another form. Each is a fixed replacement of one token. The rewriting of `<`, the mark on keys that are written as fields, and the
search of the source for quoted texts are gone, and with them all record of what a step has read as a text or a number.

## Two known issues that were not faults

- **`tostring` of an owning pointer shows the contents.** One test wants that text to stay when the contents change, and another wants it to
  change, for pointers of one type. No text does both. It is true either way, and `==` on a kept pointer answers the other question.
- **`counts[tile]` is an error if `counts` has a field `n` and the byte is 110.** It is the same look-up as `({n = true})[tile]`, where a
  miss would be a false pass. No test can want both, and the error names `rawget`.

## Cost

Seconds of processor time for a million evaluations, the least of three runs on a busy 32-core Xeon.

| Expression | Before | After |
|---|--:|--:|
| `w.goal ~= "Chase"` | 0.74 | 0.72 |
| `w.name ~= "bo"` | 0.93 | 0.39 |
| `a < b` | 0.15 | 0.05 |

The first try took 1.19 s for the enum. Its type's name, which Lua quotes in its own errors and so carries the advice, had over 40 letters,
and Lua does not intern such a string.
