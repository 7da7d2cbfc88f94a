# New rooms beside old workers

## The problem

The manual of a95e6c1 says to upgrade one server at a time, and gives no order. The audit upgraded a rooms' machine first. Every rebuilt game then
logged the clock in each step, which made its log format 2. Old commands refused 216 re-runs, and an old worker called 5 good marks `failed`, for good.

## The log

| Option | Result |
|---|---|
| An order in the changelog | What there was. It leaves the untrue answer to whoever has not read it |
| Log the clock only in steps that look at it | A patch that starts to look would get no time. Not built |
| Keep the clock in a last column that a95e6c1 never reads, and say "format 2" only once the game needs a new tickrec | Chosen. It costs one more reading in each step of such a game |

The first version counted only readings and growth as a need. We recorded about 60 test games with it, and re-ran each with both programs. a95e6c1 called
six builds of the game with jobs `diverged`, which the refusal had hidden until then. Jobs now count too. The need stays for the rest of the session, so that an old
tickrec cannot play from step 0 a game whose set-up read a file.

## The proof

An old worker still meets games that do need a new one, and its verdict may come through an old gateway. So refusing the edit, or offering it no such marks,
would not be enough. A new gateway instead takes a `failed` whose detail tells of a newer format for no proof at all, and offers the mark to a worker that says it knows better.
Such a worker leaves a mark that it cannot read unproved. An old gateway shows `failed` until one of them has been through.
