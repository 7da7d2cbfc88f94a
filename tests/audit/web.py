"""A client of the HTTP API of this machine's gateway, on one connection that it keeps open."""
import http.client
import json
import socket
import ssl
from pathlib import Path
from typing import Any

from machine import Machine, noting_doubts
from plan import WEB_PORT
from record import Event

TIMEOUT_S = 30
NO_ANSWER = 0


class Web:
    """Trusts only `certificate`. With none, or on loopback, it speaks plain HTTP."""

    def __init__(self, machine: Machine, certificate: Path | None,
                 timeout_s: float = TIMEOUT_S) -> None:
        self.machine, self.certificate, self.timeout_s = machine, certificate, timeout_s
        self.on_loopback = socket.gethostbyname(machine.host).startswith("127.")
        self.connection: http.client.HTTPConnection | None = None

    def connect(self) -> http.client.HTTPConnection:
        if self.on_loopback or not self.certificate:
            return http.client.HTTPConnection(self.machine.host, WEB_PORT, self.timeout_s)
        trust = ssl.create_default_context(cafile=self.certificate)
        return http.client.HTTPSConnection(self.machine.host, WEB_PORT, timeout=self.timeout_s,
                                           context=trust)

    def ask(self, token: str, route: str, body: Any = None,
            headers: dict[str, str] | None = None) -> tuple[Event, Event]:
        """`route` is such as "GET marks". Gives the answer, and its `outcome` for the record."""
        method, path = route.split()
        headers = {**({"Authorization": f"Bearer {token}"} if token else {}), **(headers or {})}
        sent = body if isinstance(body, bytes | None) else json.dumps(body)
        outcome: Event = {"began": round(self.machine.now(), 3)}
        try:
            self.connection = self.connection or self.connect()
            self.connection.request(method, path if path[0] == "/" else f"/api/v1/{path}",
                                    sent, headers)
            response = self.connection.getresponse()
            text = response.read()
        except (OSError, http.client.HTTPException) as error:
            self.close()
            return {}, {**outcome, "status": NO_ANSWER, "error": repr(error)}
        is_json = "json" in response.getheader("Content-Type", "")
        answer, outcome = noting_doubts(text.decode() if is_json else "", outcome)
        if response.status != 200:
            outcome.update(cause=answer.get("error", {}).get("cause"),
                           error=answer.get("error", {}).get("message", "")[:400])
        return answer, {**outcome, "status": response.status}

    def close(self) -> None:
        if self.connection:
            self.connection.close()
        self.connection = None
