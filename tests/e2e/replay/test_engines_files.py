"""The files of an engine that owns its memory, and above all those of its globals' constructors."""
import os

import pytest

from test_engines_answers import build, play, run_server
from workshop import Workshop, engine

HEADERS = """#include <fcntl.h>
    #include <glob.h>
    #include <sys/mman.h>
    #include <unistd.h>
    #include <filesystem>
    #include <fstream>
    namespace fs = std::filesystem;
    int first_byte(int fd) { char byte = 0; return read(fd, &byte, 1), close(fd), byte; }
"""
known_issue = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")


@pytest.fixture
def shop(tmp_path, monkeypatch):
    (room := tmp_path / "room").mkdir()
    monkeypatch.chdir(room)
    (room / "rules").write_text("a")
    return Workshop(tmp_path)


def files_in(folder):
    return {path.name: (path.stat().st_mode, path.is_file() and path.read_text())
            for path in folder.rglob("*")}


def checked(value, wanted):
    return f'if (({value}) != {wanted}) tickrec_fail("it read wrongly"); drops = {{int(n)}};'


# A global, and how a step writes a letter to it.
LOGS = {
    "stream": ('FILE* out = fopen(LOG, "w");', "putc('x', out), fflush(out);"),
    "appending": ('FILE* out = fopen(LOG, "a");', "putc('x', out), fflush(out);"),
    "ofstream": ("std::ofstream out(LOG);", "out << 'x' << std::flush;"),
    "fstream": ("std::fstream out((std::ofstream(LOG), LOG));", "out << 'x' << std::flush;"),
    "descriptor": ("int out = creat(LOG, 0644);", 'write(out, "x", 1);'),
    "at_an_offset": ("int out = creat(LOG, 0644);", 'pwrite(out, "x", 1, n - 1), fsync(out);')}


@pytest.mark.parametrize("log", LOGS)
def test_only_the_live_room_writes_its_log(shop, tmp_path, monkeypatch, log):
    before, write = LOGS[log]
    path = tmp_path / "room/log"
    game = build(shop, engine("", write, f'{HEADERS}#define LOG "{path}"\n{before}'))
    file = shop.play(game, 100, lead=50)
    assert path.read_text() == "x" * 100
    shop.tickrec("rerun", file)
    monkeypatch.chdir(elsewhere := shop.new_folder())
    run_server(shop, file, game, "--serve")
    assert path.read_text() == "x" * 100
    run_server(shop, file, game, "--take-over")
    assert path.read_text() == "x" * 100
    assert (elsewhere / "log").read_text().count("x") >= 40


@pytest.mark.parametrize("way", ["--serve", "--take-over"])
def test_a_constructor_that_runs_again_changes_none_of_the_rooms_files(shop, tmp_path, monkeypatch,
                                                                       way):
    room = tmp_path / "room"
    game = build(shop, engine("", "drops = {1};", HEADERS + """int done = [] {
        const std::string room = "ROOM/";
        const auto at = [&](const char* name) { return room + name; };
        std::error_code none;
        fs::rename(at("log"), at("log.old"), none), fs::remove(at("stale"), none);
        fs::resize_file(at("cut"), 1, none), fs::permissions(at("cut"), fs::perms(0600), none);
        fs::create_directory(at("folder"), none), fs::create_symlink("cut", at("link"), none);
        if (FILE* first = fopen("/dev/null", "w")) freopen(at("redirected").c_str(), "w", first);
        return 1; }();""".replace("ROOM", str(room))))
    file = shop.play(game, 100, lead=50)
    (room / "folder").rmdir()
    (room / "link").unlink()
    for name in ("log", "log.old", "stale", "cut", "redirected"):
        (room / name).write_text(name)
    before = files_in(room)
    monkeypatch.chdir(elsewhere := shop.new_folder())
    run_server(shop, file, game, way)
    assert files_in(room) == before
    if way == "--take-over":
        assert [(elsewhere / name).read_text() for name in ("log.old", "link")] == ["log", "c"]


@pytest.mark.parametrize("value, wanted", [
    pytest.param('[] { glob_t found{}; glob("r*s", 0, nullptr, &found); return found.gl_pathc; }()',
                 1, id="glob"),
    pytest.param('std::fstream("rules").get()', "'a'", id="for_update", marks=known_issue),
    pytest.param('first_byte(open("rules", O_RDWR | O_CREAT, 0644))', "'a'", id="made_if_missing",
                 marks=known_issue)])
def test_what_a_constructor_reads_is_given_again(shop, tmp_path, value, wanted):
    step = checked("speed", wanted) + 'if (n == 2170) drops = {std::ifstream("rules").get()};'
    game = build(shop, engine("", step, f"{HEADERS}int speed = {value};"))
    file = shop.play_without_start(game, 2200, lead=50)
    (tmp_path / "room/rules").unlink()
    assert shop.json("rerun", file)["verdict"] == "identical"


def test_a_constructors_pipe_and_shared_file_stay_the_machines(shop, tmp_path):
    os.mkfifo("pipe")
    file = play(shop, engine("", """if (tickrec::OutsideWorld outside; n == 1) std::thread([] {
        if (shared != MAP_FAILED && write(console, "z", 1) == 1) read(console, shared, 1);
        }).join();""", HEADERS + """#include <thread>
        int console = open("pipe", O_RDWR);
        void* shared = mmap(0, 1, PROT_WRITE, MAP_SHARED, open("rules", O_RDWR), 0);"""))
    assert (tmp_path / "room/rules").read_text() == "z"
    assert shop.json("rerun", file)["verdict"] == "identical"


def test_a_thread_may_write_and_lock_what_a_constructor_opened_for_update(shop, tmp_path):
    game = build(shop, engine("", """if (tickrec::OutsideWorld outside; n == 1) {
          std::thread([] { putc('z', scores), fflush(scores); }).join();
        }
        if (shared != MAP_FAILED) sink = *(char*)shared;""", HEADERS + """#include <sys/file.h>
        #include <thread>
        FILE* scores = fopen("rules", "r+");
        int locked = flock(open("rules", O_RDWR), LOCK_EX | LOCK_NB);
        void* shared = mmap(0, 1, PROT_WRITE | PROT_READ, MAP_SHARED, open("rules", O_RDWR), 0);
        volatile char sink;"""))
    file = shop.play(game, 100, lead=50)
    assert (tmp_path / "room/rules").read_text() == "z"
    assert shop.json("rerun", file)["verdict"] == "identical"
    run_server(shop, file, game, "--serve")


def test_to_map_a_constructors_file_leaks_no_descriptor(shop):
    shop.play(build(shop, engine("", """munmap(mmap(0, 1, PROT_READ, MAP_SHARED, pack, 0), 1);
        tickrec::OutsideWorld outside;
        if (std::distance(fs::directory_iterator("/proc/self/fd"), {}) > 200) abort();""",
                                 HEADERS + 'int pack = open("rules", O_RDONLY);')), 300)


def mapped(flags):
    return f"""[] {{ const int fd = open("rules", O_RDONLY);
                     auto* pages = (char*)mmap(0, 1, PROT_READ, {flags}, fd, 0);
                     return close(fd), pages == MAP_FAILED ? -1 : *pages; }}()"""


@pytest.mark.parametrize("where", ["load", "static"])
@pytest.mark.parametrize("value", [
    pytest.param(mapped("MAP_PRIVATE"), id="mapped"),
    pytest.param(mapped("MAP_SHARED"), id="shared"),
    pytest.param('first_byte(open("rules", O_RDWR | O_CREAT, 0644))', id="made_if_missing"),
    pytest.param('[] { FILE* file = fopen("rules", "a+"); rewind(file); int byte = getc(file);'
                 "     return fclose(file), byte; }()", id="to_append"),
    pytest.param('(std::ofstream("own") << "a" << std::flush, std::ifstream("own").get())',
                 id="written_first", marks=known_issue),
    pytest.param('(setenv("SPEED", "a", 0), getenv("SPEED") ? *getenv("SPEED") : 0)',
                 id="set_first", marks=known_issue)])
def test_a_restored_engine_reads_it_again(shop, tmp_path, where, value):
    if where == "load":
        source = engine(f"int speed = {value};", checked("speed", "'a'"), HEADERS)
    else:
        source = engine("", f"static int speed = {value};" + checked("speed", "'a'"), HEADERS)
    file = shop.play_without_start(build(shop, source), 2200, lead=50)
    (tmp_path / "room/rules").unlink()
    assert shop.json("rerun", file)["verdict"] == "identical"
