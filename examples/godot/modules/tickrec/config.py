"""Tells Godot's build when to include this module."""


def can_build(env: object, platform: str) -> bool:
    return platform == "server"


def configure(env: object) -> None:
    """It needs no options: `tickrec-cc --server` finds the header and the library."""
