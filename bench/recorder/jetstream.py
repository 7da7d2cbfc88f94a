"""The peer: rooms' logs published to a NATS JetStream stream with three replicas."""
import asyncio
import json
import os
import random
import time
from pathlib import Path
from typing import Any


def server_arguments(folder: Path, ip: str, index: int) -> list[object]:
    """The command for one of three clustered nats-server processes."""
    routes = ",".join(f"nats://{ip}:{6222 + other}" for other in range(3) if other != index)
    return ["nats-server", "--jetstream", "--store_dir", folder / f"nats-{index}",
            "--name", f"nats-{index}", "--addr", ip, "--port", 4222 + index,
            "--cluster_name", "bench", "--cluster", f"nats://{ip}:{6222 + index}",
            "--routes", routes]


class Client:
    """As much of the NATS protocol as a request and its reply need."""

    def __init__(self) -> None:
        self.inbox, self.sent = f"inbox.{os.urandom(8).hex()}", 0
        self.waiting: dict[str, asyncio.Future[dict[str, Any]]] = {}

    async def connect(self, ip: str, port: int) -> "Client":
        self.reader, self.writer = await asyncio.open_connection(ip, port)
        self.writer.write(f'CONNECT {{"verbose":false}}\r\nSUB {self.inbox}.* 1\r\n'.encode())
        self.listening = asyncio.create_task(self.listen())
        return self

    async def listen(self) -> None:
        while words := (await self.reader.readline()).decode().split():
            if words[0] == "PING":
                self.writer.write(b"PONG\r\n")
            elif words[0] == "MSG":
                body = await self.reader.readexactly(int(words[-1]) + 2)
                reply = self.waiting.pop(words[1])
                if not reply.done():
                    reply.set_result(json.loads(body))

    async def request(self, subject: str, body: bytes) -> dict[str, Any]:
        self.sent += 1
        reply_to = f"{self.inbox}.{self.sent}"
        self.waiting[reply_to] = asyncio.Future()
        self.writer.write(f"PUB {subject} {reply_to} {len(body)}\r\n".encode() + body + b"\r\n")
        return await self.waiting[reply_to]


async def create_stream(ip: str, budget_bytes: int) -> int:
    """Tries until the servers have elected a leader. Returns the port of the stream's own."""
    config = {"name": "logs", "subjects": ["log.*"], "storage": "file", "num_replicas": 3,
              "max_bytes": budget_bytes}
    for _ in range(60):
        try:
            client = await Client().connect(ip, 4222)
            reply = await asyncio.wait_for(
                client.request("$JS.API.STREAM.CREATE.logs", json.dumps(config).encode()), 2)
            if leader := reply.get("cluster", {}).get("leader"):
                return 4222 + int(leader[-1])
        except (OSError, asyncio.TimeoutError):
            pass
        await asyncio.sleep(0.5)
    raise RuntimeError("JetStream did not start")


async def publish(ip: str, port: int, rooms: int, seconds: int, log_bytes: int,
                  connections: int) -> int:
    """Each room publishes one run a second, straight to the leader. Returns how many were taken."""
    clients = [await Client().connect(ip, port) for _ in range(connections)]
    noise, start = os.urandom(log_bytes), time.monotonic()

    async def play(room: int) -> int:
        phase = random.random()
        for second in range(seconds):
            await asyncio.sleep(start + second + phase - time.monotonic())
            reply = await clients[room % connections].request(f"log.{room}", os.urandom(8) + noise)
            assert "seq" in reply and "error" not in reply, reply
        return seconds

    return sum(await asyncio.gather(*(play(room) for room in range(rooms))))
