# The code against the manuals

Tests show that a system call behaved once, on one kernel. So the code was read beside what is
promised: the kernel's `userfaultfd.rst` and `pagemap.rst`, the pages for `PAGEMAP_SCAN`, `mremap`
and `fsync`, OpenSSL's `SSL_CTX_set_verify`, and `zstd.h`. tickrec uses no SQLite.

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
