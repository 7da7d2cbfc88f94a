"""The examples, built outside the checkout against the installed package, as a studio would."""
import json
import re
import shutil

import pytest

from harness import BUILD, DIFFERS, SOURCE, clean_environment, run

COMPILERS = {"g++": "gcc", "clang++-19": "clang-19"}
# glibc then behaves as on a processor from before 2011.
OLD_PROCESSOR = "glibc.cpu.hwcaps=-AVX512F,-AVX2,-FMA,-FMA4,-AVX"

CLIENT = """
#include <tickrec/client.h>
int main(int count, char**) { return count > 1 && tickrec_client_open("", 0) != nullptr; }
"""


class Studio:
    """A folder with tickrec installed and a copy of examples/."""

    def __init__(self, folder, compiler):
        self.folder, self.compiler, self.source = folder, compiler, folder / "examples"
        self.env = clean_environment(folder)
        self.env["PATH"] = f"{folder}/installed/bin:/usr/bin:/bin"
        self.run("cmake", "--install", BUILD, "--prefix", folder / "first")
        (folder / "first").rename(folder / "installed")  # The package does not care where it is.
        shutil.copytree(SOURCE / "examples", self.source)

    def run(self, *arguments, **options):
        return run(*arguments, env=self.env, cwd=self.folder, **options)

    def build(self, name, flags, *targets):
        self.run("cmake", "-S", self.source, "-B", name, "-G", "Ninja",
                 f"-DCMAKE_PREFIX_PATH={self.folder}/installed", f"-DCMAKE_CXX_FLAGS={flags}",
                 f"-DCMAKE_CXX_COMPILER={self.compiler}",
                 f"-DCMAKE_C_COMPILER={COMPILERS[self.compiler]}")
        self.run("ninja", "-C", name, *targets)

    def record(self, game):
        output = self.run("build/example-server", f"build/{game}.so", "sessions", errors="replace")
        return re.search(r"saved mark \w+ in (\S+)", output.stdout)[1]

    def rerun(self, *arguments, **options):
        return json.loads(self.run("tickrec", "rerun", *arguments, "--json", **options).stdout)


@pytest.fixture(scope="module", params=COMPILERS)
def studio(request, tmp_path_factory):
    made = Studio(tmp_path_factory.mktemp("studio"), request.param)
    (made.source / "client.cpp").write_text(CLIENT)
    with open(made.source / "CMakeLists.txt", "a") as lists:
        lists.write("add_executable(client client.cpp)\n"
                    "target_link_libraries(client PRIVATE tickrec::client)\n")
    made.build("build", "-O2")
    return made


def test_every_example_reruns_exactly_and_through_patches(studio):
    sessions = {game: studio.record(game) for game in ("orchard", "scripted", "engine")}
    for game, session in sessions.items():
        studio.run("tickrec", "doctor", f"build/{game}.so")
        assert studio.rerun(session)["verdict"] == "identical"

    # The live room's maths must not depend on its processor either.
    studio.env["GLIBC_TUNABLES"] = OLD_PROCESSOR
    on_old_processor = studio.record("scripted")
    del studio.env["GLIBC_TUNABLES"]
    assert studio.rerun(on_old_processor)["verdict"] == "identical"

    studio.build("moved", "-O0", *sessions)
    for game, session in sessions.items():
        assert studio.rerun(session, "--build", f"moved/{game}.so")["first_difference"] is None

    orchard = studio.source / "orchard/orchard.cpp"
    orchard.write_text(orchard.read_text()
                       .replace("int score = 0;", "int bonus = 1;\n  int score = 0;")
                       .replace("(Player, tree, score)", "(Player, tree, bonus, score)")
                       .replace("player.score += ", "player.score += player.bonus + "))
    studio.build("moved", "-O0", "orchard")
    report = studio.rerun(sessions["orchard"], "--build", "moved/orchard.so", code=DIFFERS)
    assert report["first_difference"]["step"] == 151
    assert "players[0].second.score" in json.dumps(report["first_difference"])


def test_the_guide_shows_the_example_as_it_is():
    guide = (SOURCE / "docs/integration.md").read_text()
    example = (SOURCE / "examples/orchard/orchard.cpp").read_text()
    shown = "".join(re.findall(r"<!-- orchard -->\n```cpp\n(.*?)```", guide, re.S))
    assert shown.split() == example.split("\n", 1)[1].split()
    assert len(example.splitlines()) <= 50
