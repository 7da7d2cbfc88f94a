"""Minetest: six threads, a map that is generated as players explore it, Lua and SQLite."""
import os
import re
import shutil
from collections.abc import Callable, Mapping
from pathlib import Path

import rig
from server_game import HERE, ServerGame

PORT = 30000
SERVER = {"server_announce": "false", "serverlist_url": "", "bind_address": "127.0.0.1",
          "ipv6_server": "false", "enable_ipv6": "false", "max_users": 64, "fixed_map_seed": 7,
          "dedicated_server_step": 0.033, "enable_damage": "false", "csm_restriction_flags": 0}
# A patch cannot read back a database that it has written otherwise, so a proof needs these.
IN_MEMORY = {"gameid": "minetest", "backend": "dummy", "player_backend": "dummy",
             "mod_storage_backend": "dummy", "auth_backend": "files"}
CLIENT = {"video_driver": "null", "enable_sound": "false", "enable_shaders": "false",
          "enable_minimap": "false", "enable_ipv6": "false", "fps_max": 30, "fps_max_unfocused": 30,
          "viewing_range": 50, "serverlist_url": "", "contentdb_url": "",
          "update_information_url": "", "enable_remote_media_server": "false",
          "enable_client_modding": "true"}
# Its window then has its own join.
TESTERS_MOD = 'minetest.after(15, minetest.send_chat_message, "/mark I began with full health")\n'
LEFT_OUT = "CURL CURSES GETTEXT LEVELDB LUAJIT POSTGRESQL PROMETHEUS REDIS SPATIAL".split()


def write_settings(file: Path, values: Mapping[str, object]) -> Path:
    file.parent.mkdir(exist_ok=True)
    file.write_text("".join(f"{name} = {value}\n" for name, value in values.items()))
    return file


class Game(ServerGame):
    ready_text = "listening on"

    def build(self) -> None:
        shop = self.workshop
        shop.require("minetest", "dpkg-dev", "cmake", "ninja-build", "pkg-config", "zlib1g-dev",
                     "libzstd-dev", "libsqlite3-dev", "liblua5.1-0-dev")
        source = self.configure("recorded", "minetest.patch")
        # The two differ in one file of hundreds, so they share their objects.
        self.link(source, "recorded")
        patch = ["patch", "-p1", "-d", source, "-i", HERE / "minetest-fix.patch"]
        shop.run(*patch)
        try:
            self.link(source, "fixed")
        finally:
            shop.run(*patch, "--reverse")
        self.compile(self.configure("plain"))

    def link(self, source: Path, tree: str) -> None:
        self.compile(source)
        self.workshop.link(source / "bin/minetestserver")
        shutil.move(source / "bin/minetestserver.so", self.program(tree))

    def compile(self, source: Path) -> None:
        self.workshop.run("ninja", f"-j{len(os.sched_getaffinity(0))}", "-C", source / "build")

    def configure(self, tree: str, *patches: str) -> Path:
        shop = self.workshop
        source = shop.unpack("minetest", tree, *patches)
        if (source / "build/build.ninja").exists():
            return source
        shutil.copytree(source / "irrlicht", source / "lib/irrlichtmt", dirs_exist_ok=True)
        shop.run("env", f"CC={shop.compiler(tree, 'gcc')}", f"CXX={shop.compiler(tree, 'g++')}",
                 "cmake", "-GNinja", "-S", source, "-B", source / "build", "-DBUILD_CLIENT=0",
                 "-DBUILD_SERVER=1", "-DBUILD_UNITTESTS=0", "-DCMAKE_BUILD_TYPE=Release",
                 "-DCUSTOM_SHAREDIR=/usr/share/games/minetest",
                 *(f"-DENABLE_{name}=0" for name in LEFT_OUT),
                 *self.build_bundled_libraries(tree, source / "lib"))
        return source

    def build_bundled_libraries(self, tree: str, folder: Path) -> list[str]:
        """Minetest comes with these two, and Debian takes them out. Gives options for CMake."""
        shop = self.workshop
        json, gmp = shop.fetch("libjsoncpp"), shop.fetch("gmp") / "mini-gmp"
        shutil.copy(gmp / "mini-gmp.h", folder / "gmp.h")
        for name, compiler, sources in (("json", "g++", sorted(json.glob("src/lib_json/*.cpp"))),
                                        ("gmp", "gcc", [gmp / "mini-gmp.c"])):
            for file in sources:
                shop.run(*shop.compiler(tree, compiler).split(), "-O2", f"-I{json}/include", "-c",
                         file, "-o", folder / f"{file.stem}.o")
                shop.run("ar", "rs", folder / f"lib{name}.a", folder / f"{file.stem}.o")
        return [f"-DJSON_LIBRARY={folder}/libjson.a", f"-DJSON_INCLUDE_DIR={json}/include",
                f"-DGMP_LIBRARY={folder}/libgmp.a", f"-DGMP_INCLUDE_DIR={folder}"]

    def program(self, tree: str) -> Path:
        if tree == "plain":
            return self.workshop.folder / "plain/minetest/bin/minetestserver"
        return self.workshop.folder / f"minetestserver-{tree}.so"

    def server(self, tree: str, home: Path) -> list[object]:
        if "MINETEST_SQLITE" not in os.environ:
            write_settings(home / "world/world.mt", IN_MEMORY)
        return [self.program(tree), "--config", write_settings(home / "server.conf", SERVER),
                "--world", home / "world", "--gameid", "minetest", "--port", PORT, "--logfile", ""]

    def client(self, number: int, home: Path) -> list[object]:
        """It walks, jumps and digs at random, and draws nothing."""
        own = home / str(number)
        return ["env", f"HOME={own}", "/usr/games/minetest", "--config",
                write_settings(own / "client.conf", CLIENT), "--address", "127.0.0.1", "--port",
                PORT, "--name", f"p{number}", "--go", "--random-input"]

    def count_joined(self, servers_output: str) -> int:
        return len(set(re.findall(r"(p\d+) \S+ joins game", servers_output)))

    def count_left(self, servers_output: str) -> int:
        return len(re.findall("leaves game|times out", servers_output))

    def press_f8(self, type_line: Callable[[int, str], None], home: Path) -> None:
        """A client has no console. So one more joins, with a mod that presses for its player."""
        mods = home / "0/.minetest/clientmods"
        (mods / "tester").mkdir(parents=True)
        (mods / "tester/init.lua").write_text(TESTERS_MOD)
        (mods / "tester/mod.conf").write_text("name = tester\n")
        (mods / "mods.conf").write_text("load_mod_tester = true\n")
        tester = rig.Program(home, "tester", self.client(0, home), dict(os.environ)).start()
        try:
            rig.wait_until(lambda: 'answer="' in (home / "server.log").read_text(errors="replace"),
                           "F8 is answered", patience_s=600)
        finally:
            tester.kill()
