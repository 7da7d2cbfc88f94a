"""What a process holds of its machine."""
import contextlib
import os
from pathlib import Path

from record import Event


def footprint(pid: int) -> Event | None:
    """None if the process has gone. `peers` are the far ends of its TCP connections."""
    with contextlib.suppress(OSError, KeyError):
        process, files = Path(f"/proc/{pid}"), set()
        for link in (process / "fd").iterdir():
            with contextlib.suppress(FileNotFoundError):
                files.add(os.readlink(link))
        sockets = [line.split() for table in ("tcp", "tcp6")
                   for line in (process / "net" / table).read_text().splitlines()[1:]]
        status = dict(line.split(":", 1) for line in (process / "status").read_text().splitlines())
        ends = [words[2] for words in sockets if f"socket:[{words[9]}]" in files]
        return {"connections": len(ends),
                "peers": sum(not end.endswith(":0000") for end in set(ends)),
                "heap_kb": int(status["RssAnon"].split()[0])}
    return None
