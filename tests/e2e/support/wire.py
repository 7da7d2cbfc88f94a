"""Makes calls as docs/formats/wire.md describes them, without any of tickrec's own code."""
import os
import socket
import struct

ANSWERED, INVALID, DENIED = 0, 2, 5


def varint(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def message(fields):
    """Protobuf for {field number: bytes, or a dict like this one}."""
    parts = {n: message(value) if isinstance(value, dict) else value for n, value in fields.items()}
    return b"".join(varint(n << 3 | 2) + varint(len(part)) + part for n, part in parts.items())


def frame(number, payload):
    return struct.pack("<II", len(payload), number) + payload


def endpoint(address):
    host, port = address.split(":")
    return host, int(port)


class Caller:
    """One connection, to an address or on a socket that is already connected."""

    def __init__(self, to, token, version=1):
        self.socket = socket.create_connection(endpoint(to)) if isinstance(to, str) else to
        self.replies = self.socket.makefile("rb")
        self.socket.sendall(frame(0, b"tickrec" + bytes([version]) + os.fsencode(token)))

    def call(self, name, fields=None):
        """Returns ANSWERED or the cause of the error, and the rest of the reply as text."""
        name = f"tickrec.{name if '.' in name else 'protocol.' + name}".encode()
        self.socket.sendall(frame(1, varint(len(name)) + name + message(fields or {})))
        header = self.replies.read(8)
        if len(header) < 8:
            raise ConnectionResetError("the server hung up")
        size, number = struct.unpack("<II", header)
        reply = self.replies.read(size)
        cause, rest = (DENIED, reply) if number == 0 else (reply[0], reply[1:])
        return cause, rest.decode(errors="replace")
