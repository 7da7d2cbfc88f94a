"""Godot: a whole engine, with Bullet, ENet and GDScript. The game is examples/godot/arena."""
import json
import os
import re
import shutil
import time
from collections.abc import Callable
from pathlib import Path

import rig
from server_game import HERE, Fix, ServerGame

EXAMPLE = rig.SOURCE / "examples/godot"
PROGRAM = "bin/godot_server.x11.opt.debug.64"
EDITED_OBJECT = "scene/3d/physics_body.x11.opt.debug.64.o"
LEFT_OUT = """arkit assimp bmp camera csg cvtt dds etc gdnative gridmap hdr jpg jsonrpc mbedtls
    mobile_vr ogg opensimplex opus pvr recast squish stb_vorbis svg tga theora tinyexr upnp vhacd
    visual_script vorbis webm webp webrtc websocket xatlas_unwrap""".split()
# By name: the rule of the check that it is for, its file, the text in that, and two edits.
EDITS = {
    "script": ("thaw", "enemy.gd", "\t\tspeed /= 2\n", "\t\tspeed = FULL_SPEED / 2\n",
               "\t\tspeed = max(speed / 2, 1)\n"),
    "data": ("health", "weapons.json", '"damage": -60', '"damage": 60', '"damage": -6')}


class Game(ServerGame):
    ready_text = "The arena is open"

    def build(self) -> None:
        shop = self.workshop
        shop.require("godot3-server", "dpkg-dev", "mold", "scons")
        source = shop.unpack("godot", "recorded")
        shutil.copytree(EXAMPLE / "modules", source.parent / "modules", dirs_exist_ok=True)
        # They differ in one file of over a thousand, so they share their objects.
        self.link(source, "recorded")
        for tree, name in ("wrong", "godot-wrong.patch"), ("fixed", "godot-fix.patch"):
            patch = ["patch", "-p1", "-d", source, "-i", HERE / name]
            shop.run(*patch)
            try:
                self.compile(source, EDITED_OBJECT)
                print(json.dumps({f"{tree} build": self.link(source, tree)}), flush=True)
            finally:
                shop.run(*patch, "--reverse")

    def compile(self, source: Path, *targets: str) -> None:
        # Without `env`, SCons would build all again whenever tickrec-cc has changed.
        gcc, gxx = (f"env {self.workshop.compiler('recorded', name)}" for name in ("gcc", "g++"))
        self.workshop.run("scons", f"-j{len(os.sched_getaffinity(0))}", "-C", source,
                          "platform=server", "tools=no", "target=release_debug",
                          f"custom_modules={source.parent}/modules", f"CC={gcc}", f"CXX={gxx}",
                          "LINKFLAGS=-fuse-ld=mold",
                          *(f"module_{name}_enabled=no" for name in LEFT_OUT), *targets)

    def link(self, source: Path, tree: str) -> dict[str, float]:
        began = time.monotonic()
        self.compile(source)
        compiled = time.monotonic()
        self.workshop.link(source / PROGRAM)
        linked = time.monotonic()
        shutil.copy(source / f"{PROGRAM}.so", self.program(tree))
        return {"scons_seconds": round(compiled - began, 1),
                "link_seconds": round(linked - compiled, 1)}

    def program(self, tree: str) -> Path:
        if tree == "plain":
            return Path("/usr/bin/godot3-server")
        return self.workshop.folder / f"godot-{tree}.so"

    def check_for(self, rule: str) -> Path:
        check = self.workshop.folder / f"{rule}.lua"
        check.write_text(edited(EXAMPLE / "checks/arena.lua", 'RULE = "thaw"', f'RULE = "{rule}"'))
        return check

    def fixes(self) -> list[Fix]:
        fixes = []
        for name, (rule, file, text, *edits) in EDITS.items():
            for is_right, edit in zip((True, False), edits):
                new = self.workshop.folder / f"{'fixed' if is_right else 'wrong'}-{file}"
                new.write_text(edited(EXAMPLE / "arena" / file, text, edit))
                fixes.append(Fix(name, ["--file", f"{file}={new}"], self.check_for(rule), is_right))
        return fixes + [Fix("C++", ["--build", self.program(tree)], self.check_for("speed"),
                            tree == "fixed") for tree in ("fixed", "wrong")]

    def server(self, tree: str, home: Path) -> list[object]:
        return [self.program(tree), "--path", EXAMPLE / "arena"]

    def client(self, number: int, home: Path) -> list[object]:
        (own := home / str(number)).mkdir()
        return ["env", f"HOME={own}", self.program("plain"), "--path", EXAMPLE / "arena", "--bot"]

    def count_joined(self, servers_output: str) -> int:
        return len(re.findall(r"Player \d+ has joined", servers_output))

    def count_left(self, servers_output: str) -> int:
        return len(re.findall(r"Player \d+ has left", servers_output))

    def press_f8(self, type_line: Callable[[int, str], None], home: Path) -> None:
        (home / "1/F8").touch()


def edited(file: Path, text: str, edit: str) -> str:
    whole = file.read_text()
    assert whole.count(text) == 1, f"{file} no longer has {text!r}"
    return whole.replace(text, edit)
