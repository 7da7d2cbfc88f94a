# The code against the manuals

Tests show that a system call behaved once, on one kernel. So the code was read beside what is
promised: the kernel's `userfaultfd.rst` and `pagemap.rst`, the pages for `PAGEMAP_SCAN`, `mremap`
and `fsync`, OpenSSL's `SSL_CTX_set_verify`, and `zstd.h`. S3 and SQLite came later, and are [below](#s3).

| The manual says | The code | Result |
|---|---|---|
| Syncing a file does not sync its name | `tickrec export` synced the file, renamed it and returned. Export, release, then a power loss could lose a mark's only copy | Fixed: `sync_name` |
| The same | `tickrec init` synced the cluster's key, but not the name of its new folder | Fixed |
| The same | Segments, data folders and recordings in a folder sync their names before any "held" | Agrees |
| The same | The uplink's cache renames without a sync | Left: an unreadable entry counts as absent |
| `fdatasync` covers a change of size | Segments rely on it | Agrees |
| `PAGEMAP_SCAN` stops early once its buffer is full | The buffer has room for every second page, the most runs that there can be | Agrees |
| Shared memory loses soft-dirty bits when a page is swapped out; asynchronous write protection does not | Uses the second | Agrees |
| Moving a mapping ends its userfaultfd registration | Registers again after each swap of views | Agrees |
| Debian 12's page allows `MREMAP_DONTUNMAP` on private anonymous memory only | Uses it on shared memory | Left: the page is older than the kernels that have asynchronous write protection, and the tests of swapping views pass on those |
| `SSL_VERIFY_PEER` is ignored with an anonymous cipher | TLS 1.3 only, with one cipher | Agrees |
| Verification checks the chain, not the host's name | Checks no name | Intended: only the cluster's authority is trusted, and it signs only servers |
| A zstd frame's stated size may be unknown, an error or a lie | Bounds it, then wants exactly that many bytes | Agrees |

## A second pass, after the world became private

The two rows on `mremap` no longer apply, as there are no views. This pass went by what the calls are known to do, and tried
each doubt on real programs.

| What the system does | The code | Result |
|---|---|---|
| A forked child shares its parent's shared memory, and has none of its threads | A child that closed its copy of the room, as by returning from `main`, ended the parent's session. In the test, 50 later steps and a press were lost with no message | Fixed: the child's calls fail, or do nothing |
| A socket hangs up only when its last descriptor closes | A child that outlived a crashed server kept the uplink from seeing the crash | Fixed: a fork handler closes the child's |
| A program that is renamed keeps its link count | A room noticed a new `tickrec` only if the old one was deleted, and could not restart its uplink after `mv` | Fixed: it compares inodes |
| `sqrt` sets `errno` | It came along with musl's `hypot`, and set none | Fixed |
| glibc loads `libgcc_s` to unwind its own frames | The sandbox refuses that, so the re-run aborts and is reported as diverged | Left, and documented |
| `UFFDIO_WRITEPROTECT` can fail with `EAGAIN` | Only with the events of a non-cooperative process, which are not asked for | Agrees, by reading |
| `PAGEMAP_SCAN` stops at `walk_end` | It goes on from there, 40 runs at a time | Agrees, by reading |
| Splitting or moving a huge page could lose a page's protection | An unprotected page counts as written, so that costs a hash and hides nothing | Agrees, by reading |

## Control groups

The reader of a container's limits was read beside the kernel's `sched-bwc.rst`, `cgroup-v1/memory.rst` and `pids.rst`, the parts of `cgroup-v2.rst` on freezing, the processor and memory, and `cgroup_namespaces(7)`.

| The manual says | The code | Result |
|---|---|---|
| A group also stops when a parent has used up its quota, and each group counts only its own stops | `show` counted those of the tightest group. A pod's looser quota that a neighbour used up held a room up unreported | Fixed: it adds up all groups with a quota |
| Every ancestor's limit on memory holds. Version 1 gives the least as `hierarchical_memory_limit` | It saw only the groups within its mount, so a limit on a task's group above the container's was no limit | Fixed |
| A group's path is from the root of the hierarchy or of the namespace, and a mount may show only a part | The test for a frozen play had a reader of its own, which added the path to two fixed folders. With only the container's group mounted, a pause would count as the play's own time | Fixed: it uses the one reader |
| Version 2 shows nothing above a namespace's root | A quota or a limit up there is not seen | Left: there is nothing to read. Runtimes put a container's own limits on its own group |
| A mount from before the namespace has a root of `/..` | No group is found, so there is no limit | Left: the manual asks for a new mount there |
| A quota is `max` or negative if there is none, and times are in microseconds. `cpuacct.usage` is in nanoseconds | Reads them so | Agrees |
| `memory.high` throttles, and `memory.max` kills | Takes the lesser | Agrees |
| `pids.current` counts descendants, and may be over `pids.max` | Takes each level's own difference, and 0 if that is negative | Agrees |
| `frozen` is 1 only once all have stopped, and an ancestor's freeze sets it too | Goes by it | Agrees |
| A process can be moved to another group | It finds its groups once | Left |
| A parent's quota is shared with the parent's other members | The uplink is paced by the tightest group alone | Left: it cannot slow a neighbour |

The three fixes are tested on files of the kernel's form, in `src/base/container_test.cpp`.

## OpenMP and oneTBB

The stand-ins in `src/game/server/loops` were read beside OpenMP 5.0's pages on a region's number of threads and on `threadprivate`, and oneTBB's on `task_group_context`, nested cancellation and `this_task_arena`.
Schedules, reductions and partitioners were read against GCC's calls and the headers of 2021.8. Each fix has a case that the real library runs too, except the first, which it would pass.

| The manual says | The code | Result |
|---|---|---|
| A region that asks for more threads than there are is the implementation's matter | `num_threads(40)` got 16. Code that indexes 40 shares by its number did 16 of them, with no message | Fixed: the room ends, if the region asked for its number but neither for its size nor for a loop's chunks |
| Cancelling a context cancels all that are bound below it | Inner algorithms ran to their ends | Fixed. An isolated context still runs |
| Any task may cancel a context | From an inner algorithm, a job wrote the flag that the other jobs were reading, so a correct program could diverge | Fixed: it is put off until the loop ends, as a job's own was |
| An exception comes out of the algorithm that its task belongs to | A feeder's task that ran within an inner algorithm threw from that one | Fixed |
| No two threads in an arena have one index at once | Jobs that entered a smaller arena, and all of an OpenMP region's, shared indexes | Fixed: they take turns |
| The same | Two of the server's own threads in one arena both have index 0, and one can be interrupted in a loop that runs on one core | Left |
| A `threadprivate` variable has a copy for each thread, which lasts between regions | Each lane has one, which lasts. Two threads that start regions share the lanes | Left, as a known issue with an expected failure. The fix is a bank of lanes' sets for each such thread, which the comparer must learn to type and a thread's end must destroy |
| Cancellation reaches running tasks at some time | Other jobs learn of it only after the loop | Left, and documented: any sooner would depend on their speeds |
| A dynamic or guided schedule may give any chunk to any thread, in rising order if it is monotonic | Chunks are dealt out in turn | Agrees |
| A reduction's order is unspecified | The jobs' order | Agrees |
| A region within an active one has one thread, unless more levels are allowed | Always one, and `omp_get_max_active_levels` says so | Agrees |
| An exception must not leave a region | The room ends, with its text | Agrees |
| A partitioner may split further when a task is stolen | None is | Agrees |

## Sign-in and webhooks

A model that wrote none of this code read it beside the Standard Webhooks specification 1.0.0, and excerpts of RFC 6749 (section 5.2), RFC 9110 (10.2.3) and OpenID Connect Core (12.2).
For the rest of OpenID Connect, and RFCs 7009, 7636, 8252 and 9207, it had no text at hand, and went by what it knows of them.

| The specification says | The code | Result |
|---|---|---|
| `Retry-After` is seconds or a date, in three forms | Took a date, or a number past 64 bits, for no wait | Fixed: `retry_after.cpp`. A date counts from the reply's own `Date` |
| `email_verified` is about the `email` beside it | Merged the ID token and the user info claim by claim. So one's address counted as verified if the other's was, even another address | Fixed: `joined` in `provider.cpp` |
| A provider may put a claim only in the user info, and a renewal may bring no ID token | Did not ask for the user info if the ID token had an address and groups. A person could be `7@host` at first, and have their address after a renewal | Fixed: it asks, unless the token has the flag or `--trust-email` is given |
| Sign `id.timestamp.body` with HMAC-SHA256, under a secret of 24 to 64 bytes for each endpoint. The id stays, and the time is the attempt's | Does | Agrees. The audit now checks every event's signature and id |
| Only 2xx is success. Follow no redirect, stop at 410, slow down at 429, 502 and 504, and wait 15 to 30 s | Does. A long reply is cut, and still counts | Agrees |
| Heed `Retry-After` on any failure | Not on one that postpones only its event, such as a 500 | Left: one event could otherwise hold up the hook for an hour at a time |
| Give up an endpoint that fails for days | Keeps trying, once a minute, and warns | Left: its queue is bounded |
| Check an ID token's issuer, audience, `azp`, expiry, nonce, algorithm and `crit`, and fetch keys again for an unknown one | Does | Agrees |
| The user info's `sub` must be the ID token's, and so must a renewal's | Checks both | Agrees |
| A renewal's ID token has the first nonce, or none | Does not look | Left: it comes straight from the provider, over TLS |
| The discovered issuer must be identical to the one asked for | Allows a final slash to differ. Tokens must then have the discovered form | Left |
| `invalid_client` is about the client, and not the person | Reports it as a refusal, in the provider's words. The sign-in is kept, and works again once the secret is right | Agrees in effect |
| Encode the client's id and secret before Basic. Use PKCE with S256, `state`, the answer's `iss`, and `prompt=consent` for offline access | Does | Agrees |
| An error that comes back with the browser may not be the provider's | The page shows its text, as text, without checking `state` | Left: it needs a sign-in pending in that tab, and grants nothing |
| Only the issuer and `sub` identify a person | Tokens' ids come from those. A name may come from `preferred_username` and the provider's host | Left. If that host is also the studio's mail domain and people choose their user names, one can take another's name in lists and edits, but not their role |

## S3

Read beside Amazon's pages on errors, conditional writes, `GetObject`'s permissions and archived objects, and a report of a refused upload in another client's tracker. The rows that say "as known" were not looked up again. Only MinIO has been run.

| The service says | The code | Result |
|---|---|---|
| A request that gets `InternalError` should be made again, and `SlowDown` means to go slower | Made each once. One such answer among thousands ended a whole backup, and failed a holder's part in a re-run | Fixed: up to three repeats, with pauses, from the process's one budget |
| Of two conditional writes at once, one may get 409, and should be repeated | Took only 412 for "it is there". Recorders that started together tried again at their next look, and a backup failed | Fixed, by the same |
| A write that got `InternalError` may have taken effect | `Bucket` promises no more than that, and a repeat has the same bytes | Agrees |
| A bucket with a default retention refuses an upload that has no checksum header | Sent only the signed SHA-256, so no backup could be made in a locked bucket | Fixed: `Content-MD5`, which other stores know too. Not tried on such a bucket |
| A missing key gets 403, not 404, without the right to list | Calls a file missing only on `NoSuchKey`, and the manual asks for that right | Agrees |
| An archived object gets `InvalidObjectState` | Such a pack stops counting as a copy after the grace, and the manual forbids the rule | Agrees |
| Reads and listings see every finished write; a listing may be short and not the last (as known) | Relies on the first. Ends a listing only on `IsTruncated` false | Agrees |
| One upload takes up to 5 GB (as known) | Files are up to 32 MiB, so there are no uploads in parts to abandon | Agrees |
| A signature lasts 15 minutes (as known) | Signs each repeat afresh. A wrong clock shows as the store's own message | Agrees |

## SQLite

Read beside the pages on `sqlite3_reset` and quotations of that on `journal_mode`. The rest is as known.

| The library says | The code | Result |
|---|---|---|
| A statement that has been stepped refuses new arguments until it is reset | Kept one statement for each text, and ignored the refusal. A query inside the same query would have given the outer one's rows. We found no caller that does that | Fixed: it gets a second statement |
| With no journal, a crash in a transaction corrupts the file | SQLite never sees the file. Its pages go to new places, and a synced map names one whole state | Agrees |
| With no journal, a rollback is undefined, and a statement that fails stays half done | Never rolls back. After any failure nothing is saved, and the index is made again | Agrees |
| SQLite checks no page's bytes | Each page has a hash in the map | Agrees |
| `SQLITE_BUSY` comes from another connection | There is one, and the folder is locked | Agrees |
| The page at 1 GiB is never written | A page that was never written reads as zeros. The index of a million marks is over 2 GB | Agrees |
| A short read must fill the rest with zeros | It does | Agrees |
