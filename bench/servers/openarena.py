"""OpenArena: ioquake3's server, which opens the game's rules as a module for each map."""
import os
import re
from collections.abc import Callable
from pathlib import Path

from server_game import TREES, ServerGame

BUILT = "build/release-linux-x86_64"
MODULE = "qagamex86_64.so"
BOTS = 8
SHARED = {"com_basegame": "baseoa", "com_protocol": 71, "com_legacyprotocol": 71,
          "net_enabled": 1, "net_ip": "127.0.0.1"}
ROOM = ('set sv_master1 ""; set sv_master2 ""; set sv_fps 30; set sv_maxclients 40; set sv_pure 0; '
        'set fraglimit 0; set g_forcerespawn 1; map oa_dm4\n')


def settings(**values: object) -> list[object]:
    return [word for name, value in {**SHARED, **values}.items() for word in ("+set", name, value)]


class Game(ServerGame):
    ready_text = "ClientBegin: 0"
    change_of_map = "map oa_dm1"

    def build(self) -> None:
        shop = self.workshop
        shop.require("openarena", "openarena-server", "libgl1-mesa-dri", "libegl1", "dpkg-dev",
                     "zlib1g-dev")
        for tree in TREES:
            engine = shop.unpack("ioquake3", tree, *["openarena.patch"] * (tree != "plain"))
            rules = shop.unpack("openarena", tree, *["openarena-fix.patch"] * (tree == "fixed"))
            make = ["make", f"-j{len(os.sched_getaffinity(0))}", f"CC={shop.compiler(tree, 'gcc')}",
                    "BUILD_CLIENT=0", "BUILD_GAME_QVM=0", "BUILD_MISSIONPACK=0"]
            shop.run("env", "SOURCE_DATE_EPOCH=0", *make, "-C", engine, "BUILD_GAME_SO=0",
                     "USE_INTERNAL_LIBS=0", "USE_LOCAL_HEADERS=0")
            shop.run("env", "SOURCE_DATE_EPOCH=0", *make, "-C", rules, "BUILD_GAME_SO=1",
                     "BUILD_SERVER=0", "SDL_CFLAGS=")
            if tree != "plain":
                shop.link(self.program(tree), self.module(tree))

    def program(self, tree: str) -> Path:
        return self.workshop.folder / tree / "ioquake3" / BUILT / "ioq3ded.x86_64"

    def module(self, tree: str) -> Path:
        return self.workshop.folder / tree / "openarena" / BUILT / "baseq3" / MODULE

    def server(self, tree: str, home: Path) -> list[object]:
        (home / "baseoa").mkdir()
        (home / "baseoa" / MODULE).symlink_to(self.module(tree))
        bots = "".join(f"addbot sarge 4 free 0 bot{number}\n" for number in range(BOTS))
        (home / "baseoa/room.cfg").write_text(ROOM + bots)
        return [self.program(tree), *settings(fs_basepath="/usr/lib/openarena-server",
                                              fs_homepath=home, dedicated=1, vm_game=0),
                "+exec", "room.cfg"]

    def client(self, number: int, home: Path) -> list[object]:
        """It runs in circles and shoots, and draws nothing."""
        own = home / str(number)
        (own / "baseoa").mkdir(parents=True)
        (own / "baseoa/play.cfg").write_text("+forward; +left; +attack; connect 127.0.0.1\n")
        return ["env", "SDL_VIDEODRIVER=offscreen", "LP_NUM_THREADS=0",
                "/usr/lib/ioquake3/ioquake3",
                *settings(fs_basepath="/usr/lib/openarena", fs_homepath=own, name=f"p{number}",
                          net_port=28000 + number, net_qport=number, cl_motd=0, s_initsound=0,
                          cl_renderer="opengl1", r_mode=0, r_picmip=4, r_norefresh=1,
                          r_skipBackEnd=1, com_maxfps=60, snaps=30), "+exec", "play.cfg"]

    def count_joined(self, servers_output: str) -> int:
        return len(set(re.findall(r"ClientBegin: (\d+)", servers_output))) - BOTS

    def count_left(self, servers_output: str) -> int:
        return servers_output.count("ClientDisconnect:")

    def press_f8(self, type_line: Callable[[int, str], None], home: Path) -> None:
        type_line(1, "cmd mark I came back with more than full health")
