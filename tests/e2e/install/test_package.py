"""The .deb, and FetchContent. test_examples.py builds against the tarball."""
import json
import re
import shutil
import urllib.request

import pytest

from harness import BUILD, SOURCE
from ports import free_ports
from studio import COMPILERS, Studio


@pytest.fixture
def studio(tmp_path):
    return Studio(tmp_path, package="DEB")


def test_the_installed_package_does_the_main_job_and_serves_the_page(studio):
    studio.build("build", "-O2", "orchard", "example-server")
    session = studio.record("orchard")
    up = studio.run("tickrec", "up", "--detach", "--json", "--port", free_ports())
    try:
        mark = json.loads(studio.run("tickrec", "import", session, "--json").stdout)["mark"]
        assert studio.rerun(mark)["verdict"] == "identical"
        gateway = next(m for m in json.loads(up.stdout)["members"] if "gateway" in m["name"])
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        assert b"<script" in direct.open(f"http://{gateway['http']}/").read()
    finally:
        studio.run("tickrec", "down")


def test_the_release_has_the_changelogs_number_and_serves_projects_of_an_earlier_one(studio):
    number = re.search(r"^## (.*)", (SOURCE / "CHANGELOG.md").read_text(), re.MULTILINE)[1]
    assert studio.run("tickrec", "--version").stdout == f"tickrec {number}\n"
    assert list(studio.folder.rglob(f"tickrec_{number}_*.deb"))

    lists = studio.source / "CMakeLists.txt"
    lists.write_text(lists.read_text().replace("(tickrec REQUIRED)", "(tickrec 0.1 REQUIRED)")
                     + 'message(STATUS "found ${tickrec_VERSION}")\n')
    assert f"found {number}" in studio.run("cmake", "-S", studio.source, "-B", "build").stdout


def test_the_unit_is_sound_and_the_shell_completes(studio, lan):
    machine = lan.add("server")
    machine.shell(f"mount --bind {studio.folder}/installed /usr/local")
    verified = machine.shell("systemd-analyze verify --man=no tickrec@recorder.service")
    assert "tickrec" not in verified.stdout + verified.stderr

    # systemd prints what it makes of the unit, given the disk that the manual tells of.
    disk = r"var-lib-private-tickrec\x2drecorder.mount"
    (machine.folder / disk).write_text(
        "[Mount]\nWhat=/dev/sdz\nWhere=/var/lib/private/tickrec-recorder\n")
    understood = machine.shell("SYSTEMD_LOG_LEVEL=debug systemd-analyze verify --man=no "
                               f"'./{disk}' tickrec@recorder.service").stdout
    understood = understood.split("Unit tickrec@recorder.service:")[1]
    assert f"Requires: {disk}" in understood and f"After: {disk}" in understood
    unit = (studio.folder / "installed/lib/systemd/system/tickrec@.service").read_text()
    assert "\nStartLimitIntervalSec=0\n" in unit.split("[Service]")[0]  # It does not print this.

    def completions(*words):
        script = ('source installed/share/bash-completion/completions/tickrec; COMP_WORDS=("$@"); '
                  'COMP_CWORD=$(($# - 1)); _tickrec tickrec; echo "${COMPREPLY[@]}"')
        return studio.run("bash", "-c", script, "bash", "tickrec", *words).stdout.split()
    assert completions("rer") == ["rerun"]
    assert completions("rerun", "--bui") == ["--build"]


def test_a_game_builds_with_the_sdk_from_a_git_url(studio):
    repository = studio.folder / "repository"
    for folder in ["cmake", "include", "src", "web"]:
        shutil.copytree(SOURCE / folder, repository / folder)
    shutil.copy(SOURCE / "CMakeLists.txt", repository)
    for words in ["init -b main", "add .", "-c user.name=t -c user.email=t@t.invalid commit -m a"]:
        studio.run("git", "-C", repository, *words.split())

    lists = studio.source / "CMakeLists.txt"
    lists.write_text(lists.read_text().replace("find_package(tickrec REQUIRED)", f"""
        include(FetchContent)
        FetchContent_Declare(tickrec GIT_REPOSITORY file://{repository} GIT_TAG main)
        FetchContent_MakeAvailable(tickrec)"""))
    studio.build("build", "", "orchard", "example-server")
    assert studio.rerun(studio.record("orchard"))["verdict"] == "identical"


def test_a_game_that_fetches_the_sdk_builds_only_what_it_links_and_optimises_that(studio):
    lists = studio.source / "CMakeLists.txt"
    lists.write_text(lists.read_text().replace("find_package(tickrec REQUIRED)", f"""
        include(FetchContent)
        FetchContent_Declare(tickrec SOURCE_DIR {SOURCE})
        FetchContent_MakeAvailable(tickrec)"""))
    studio.run("cmake", "-S", studio.source, "-B", "build", "-G", "Ninja")
    commands = studio.run("ninja", "-C", "build", "-t", "commands").stdout.splitlines()
    compiled = [command for command in commands if f" -c {SOURCE}/src/" in command]
    files = {command.split(f" -c {SOURCE}/src/")[1] for command in compiled}
    folders = {file.split("/")[0] for file in files - {"state/types/dwarf.cpp"}}
    assert folders == {"base", "game", "sdk"}
    assert all(" -O2 " in command for command in compiled)


def test_the_package_has_the_examples_and_the_licence_of_every_archive_that_it_links(studio):
    documents = studio.folder / "installed/share/doc/tickrec"
    assert (documents / "examples/orchard/orchard.cpp").exists()
    assert (documents / "packaging/seccomp.json").exists()
    archives = re.findall(r"TICKREC_(?:LIB_\S+|MUSL):FILEPATH=(\S+)",
                          (BUILD / "CMakeCache.txt").read_text())
    assert len(archives) > 10
    for owner in studio.run("dpkg-query", "-S", *archives).stdout.splitlines():
        library = owner.split(":")[0].removesuffix("-dev")
        assert "opyright" in (documents / "licences" / library).read_text()


MAKEFILE = """
CFLAGS = -O2 -g0 -fPIE -fstack-protector-all
build/%.so: %.o main.o table.h
\techo $*.o > objects
\t$(CC) -pie -s -o $@ @objects main.o $(LDFLAGS) -llua5.4 -lchipmunk -lm
main.c:
\techo 'int main(void) { return 0; }' > $@
table.h: main.c
\t$(CC) -o generator main.c && ./generator > $@
VPATH = examples/scripted examples/engine
"""


@pytest.mark.parametrize("compiler", COMPILERS)
def test_a_makefile_that_links_a_program_builds_a_game_through_the_wrapper(studio, compiler):
    studio.build("build", "-O2", "example-server")
    (studio.folder / "Makefile").write_text(MAKEFILE)
    make = ["make", f"CC=tickrec-cc {COMPILERS[compiler]}", f"CXX=tickrec-cc {compiler} -std=c++20"]
    studio.run(*make, "build/engine.so", "LDFLAGS=--tickrec-own-memory")
    studio.run(*make, "build/scripted.so",
               "LDFLAGS=--tickrec-source=examples --tickrec-assets=scripted/rules.lua")
    for game in ("engine", "scripted"):
        studio.run("tickrec", "doctor", f"build/{game}.so")
        assert studio.rerun(studio.record(game))["verdict"] == "identical"
    assert ".tickrec.marks" in studio.run("readelf", "-SW", "build/scripted.so").stdout
