# Services as coroutines on a replaceable host

## The problem

A seeded simulation must run the production uplink, recorder and gateway, kill any of them between
any two waits, and repeat a failure exactly. The same code has multi-step protocols (ask, send what is
missing, ask again, bring in another recorder) that should read from top to bottom.

## Options

None was measured; this was decided by reading what each would need.

| Option | Why not, or why |
|---|---|
| Threads and blocking calls | The scheduler is not ours, so a seed does not repeat |
| Callbacks | Easy to kill and to simulate, but a hold's retries become a hand-written state machine |
| `asio::awaitable` everywhere | Cancellation is a request that the coroutine sees and handles, which is not what SIGKILL does. Every file would include Asio |
| A small `Task` that is cancelled by destruction | Chosen |

`os::Task`, `Signal`, `Scope` and `Group` are about 300 lines. Destroying a task destroys its locals
where it waits, so killing a simulated process is deleting an object, and hedging a call is letting
the slower one go out of scope. Asio does the real sockets behind `os::Network`.

The network interface is whole calls, not byte streams. The simulation can then lose, delay and repeat
messages directly, which is harsher than TCP and covers what reconnecting does. The price is that the
framing and TLS code runs only in tests on real processes.

TLS is a filter between buffers and not `asio::ssl::stream`, which writes each 16 kB record with a
system call of its own.

## What it cost

g++ 12 destroys some temporaries in a `co_await` expression twice, so values are named first.
