"""What libc and libstdc++ keep from step to step is in the world, or F8 says that it is not."""
import pytest

from harness import BIN, run
from workshop import Workshop, edited, serve, world

HEADERS = ["climits", "cstdio", "ext/bitmap_allocator.h", "ext/pool_allocator.h", "list", "mutex",
           "pthread.h", "shared_mutex", "stdio_ext.h", "tickrec/jobs.hpp"]
HOLD = "if (n % 50 == 10) mutex.lock(); if (n % 50 == 20) mutex.unlock();"
QUEUE = "queue.push_back(n); if (queue.size() > 9) queue.pop_front();"


@pytest.fixture
def shop(tmp_path):
    return Workshop(tmp_path)


@pytest.mark.parametrize("members, step", [
    ("std::mutex mutex;", HOLD + "if (n % 50 == 15 && mutex.try_lock()) abort();"),
    ("std::shared_mutex mutex;", HOLD + "if (n % 50 == 15 && mutex.try_lock_shared()) abort();"),
    ("std::recursive_mutex mutex; int count = 0;", HOLD + """
        tickrec::parallel_for(8, [&](size_t) { std::lock_guard again(mutex); ++count; });"""),
    ("pthread_mutex_t mutex = PTHREAD_ERRORCHECK_MUTEX_INITIALIZER_NP;", """
        if (n % 50 == 10 && pthread_mutex_lock(&mutex) != 0) abort();
        if (n % 50 == 15 && pthread_mutex_lock(&mutex) != EDEADLK) abort();
        if (n % 50 == 20 && pthread_mutex_unlock(&mutex) != 0) abort();"""),
    ("std::list<int, __gnu_cxx::__pool_alloc<int>> queue;", QUEUE),
    ("std::list<int, __gnu_cxx::bitmap_allocator<int>> queue;",
     "queue.resize(n % 70 < 35 ? 2000 : 0);"),
    ("size_t waiting = 0;", 'putchar(\' \'), waiting = __fpending(stdout);'),
    ("long bytes = 0;", "bytes += __sysconf(_SC_AVPHYS_PAGES);")],
    ids=["mutex", "shared", "recursive", "checked", "pool", "bitmap", "fpending", "sysconf"])
def test_a_mark_reruns(shop, members, step):
    file = shop.play(shop.build(world(members, step, headers=HEADERS)), 300, lead=50)
    for first in (250, 270):  # The second restores a world that holds its lock.
        assert shop.json("rerun", file, "--from", first)["verdict"] == "identical"


@pytest.mark.parametrize("work", [
    "std::list<int, __gnu_cxx::__pool_alloc<int>> lines(100);",
    'if (n == 1 && getenv("LIVE")) stderr = stdout;',
    'errno = getenv("LIVE") ? EIO : 0;',
    'if (getenv("LIVE")) fopen("/no/log", "w");'], ids=["pool", "stderr", "errno", "failed_call"])
def test_a_scope_leaves_it_alone(shop, work):
    game = shop.build(world("std::list<int, __gnu_cxx::__pool_alloc<int>> queue; int sum = 0;", f"""
        {QUEUE}
        errno = EDOM;
        {{ tickrec::OutsideWorld outside; {work} }}
        sum += errno;""", headers=HEADERS))
    shop.env["LIVE"] = "1"
    file = shop.play(game, 100, lead=50)
    for first in (0, 50):
        assert shop.json("rerun", file, "--from", first)["verdict"] == "identical"


@pytest.mark.parametrize("later", ["stderr = stdout", "log = stderr"])
def test_a_step_does_not_see_a_scopes_standard_streams(shop, later):
    game = shop.build(world("FILE* log = nullptr;", f"""
        if (tickrec::OutsideWorld outside; n == 2) stderr = stdout;
        if (n == 60) {later};""", headers=HEADERS))
    assert shop.json("rerun", shop.play(game, 100, lead=50))["verdict"] == "identical"


def live_only(work):
    return f'if (tickrec::OutsideWorld outside; getenv("LIVE")) {work};'


TO_A_LOG = 'stderr = fopen("/dev/null", "a")'


@pytest.mark.parametrize("first, later", [
    (live_only(TO_A_LOG), live_only("stderr = stdout")),
    ("stderr = stdout;", live_only("stderr = stdin")),
    ("stderr = stdout;", live_only(TO_A_LOG)),
    ("", f'tickrec::parallel_for(4, [](size_t) {{ {live_only("stderr = stdout")} }});'),
    (live_only(TO_A_LOG), "stdout = stderr;"),
    (live_only(TO_A_LOG), f'stdout = stderr; {live_only("stdout = tmpfile()")}'),
    (live_only(TO_A_LOG) + "stdout = stderr;", live_only("stdout = stdin")),
    (live_only(TO_A_LOG), "std::swap(stdout, stderr);"),
    (live_only("stdout = " + TO_A_LOG), "stdout = stderr;"),
    (live_only(TO_A_LOG), f"""FILE* saved = stderr;
        {live_only("stdout = stderr, " + TO_A_LOG)} stderr = saved;"""),
    (TO_A_LOG + ";", live_only("stderr = stdout"))],
    ids=["after_a_log", "after_a_step", "log_after_a_step", "in_jobs", "copied", "copy_moved",
         "copy_left", "swapped", "one_log", "restored", "worlds_file"])
def test_nor_does_the_world_whatever_they_were_before(shop, first, later):
    game = shop.build(world("", f"if (n == 2) {{ {first} }} if (n == 70) {{ {later} }}",
                            headers=HEADERS))
    shop.env["LIVE"] = "1"
    file = shop.play(game, 100, lead=50)
    for start in (0, 50):
        assert shop.json("rerun", file, "--from", start)["verdict"] == "identical"


def test_a_step_prints_to_the_log_that_it_copied(shop, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    game = shop.build(world("", """
        if (tickrec::OutsideWorld outside; n == 2) stderr = fopen("game.log", "w");
        if (n == 60) stdout = stderr;
        if (n == 70) fputs("hit", stdout), fflush(stdout);""", headers=HEADERS))
    file = shop.play(game, 100, lead=50)
    assert (tmp_path / "game.log").read_text() == "hit"
    for start in (0, 50):
        assert shop.json("rerun", file, "--from", start)["verdict"] == "identical"


@pytest.mark.parametrize("steps", ["stdout", 'fopen("game.log", "w")'], ids=["console", "file"])
def test_a_scope_keeps_its_own_log_whatever_the_step_chose(shop, tmp_path, monkeypatch, steps):
    monkeypatch.chdir(tmp_path)
    game = shop.build(world("", f"""
        if (n == 2) stderr = {steps};
        tickrec::OutsideWorld outside;
        if (n == 4) stderr = fopen("profile.log", "w");
        if (n == 70 && stderr) fputs("slow", stderr), fflush(stderr);""", headers=HEADERS))
    file = shop.play(game, 100, lead=50)
    assert (tmp_path / "profile.log").read_text() == "slow"
    for start in (0, 50):
        assert shop.json("rerun", file, "--from", start)["verdict"] == "identical"


@pytest.mark.parametrize("call", [
    "localtime_r(&now, &parts)", "mktime(&parts)", 'strftime(text, 9, "%Z", &parts)',
    'perror("map")', "now = 1L << 62, localtime(&now)", "now = 1L << 62, gmtime_r(&now, &parts)"],
    ids=["localtime", "mktime", "strftime", "perror", "too_late", "too_late_r"])
def test_a_logger_leaves_nothing_of_the_machine(shop, call):
    game = shop.build(world("int error = 0; time_t now = 0; tm parts{}; char text[9];",
                            f"if (n == 70) errno = ENOENT, {call}, error = errno;",
                            headers=["cerrno", "cstdio", "ctime"]))
    assert shop.json("rerun", shop.play(game, 100, lead=50))["verdict"] == "identical"


IGNORE = 'if (tickrec::OutsideWorld outside; n == 1 && getenv("LIVE")) signal(SIGTRAP, SIG_IGN);'


@pytest.mark.parametrize("trap", [
    "raise(SIGTRAP);", "{ tickrec::OutsideWorld outside; raise(SIGTRAP); }"],
    ids=["plain", "scope"])
def test_a_signal_that_the_room_outlived_does_not_end_its_rerun(shop, trap):
    game = shop.build(world("", f"{IGNORE} if (n == 70) {trap}", headers=["csignal", "cstdlib"]))
    shop.env["LIVE"] = "1"
    assert shop.json("rerun", shop.play(game, 100, lead=50))["verdict"] == "identical"
    del shop.env["LIVE"]
    stop = shop.json("rerun", shop.play(game, 100, crashes=True))["original"]["stop"]
    assert (stop["kind"], stop["step"]) == ("crashed", 70)


def test_but_the_games_own_handler_still_runs(shop):
    game = shop.build(world("", """
        if (tickrec::OutsideWorld outside; true) signal(SIGUSR1, [](int) { caught = 1; });
        if (n == 70) raise(SIGUSR1);""", "volatile int caught;", ["csignal"]))
    assert shop.json("rerun", shop.play(game, 100, lead=50))["verdict"] == "identical"


# The world is made before the SDK takes any signal, so this stands for the server's own set-up.
HANDLED = """int set_up = [] {
    if (tickrec::OutsideWorld outside; getenv("LIVE")) signal(SIGTRAP, [](int) {});
    return 0;
  }();
  uint64_t sum = 0;"""
BREAK = 'asm volatile("int3")'
TRAP_HEADERS = ["csignal", "cstdlib", "tickrec/jobs.hpp", "x86intrin.h"]


@pytest.mark.parametrize("trap", [
    f"{BREAK}; {BREAK};", f"sum += __rdtsc(); {BREAK}; sum += __rdtsc();",
    f"tickrec::parallel_for(8, [](size_t) {{ {BREAK}; }});"], ids=["twice", "timed", "jobs"])
def test_a_rerun_passes_a_breakpoint_that_the_room_passed(shop, trap):
    game = shop.build(world(HANDLED, f"if (n == 70 || n == 71) {{ {trap} }} sum += n;",
                            headers=TRAP_HEADERS))
    shop.env |= {"LIVE": "1", "TICKREC_JOB_THREADS": "2"}
    assert shop.json("rerun", shop.play(game, 100, lead=50), code=None)["verdict"] == "identical"
    del shop.env["LIVE"]
    stop = shop.json("rerun", shop.play(game, 100, crashes=True))["original"]["stop"]
    assert (stop["kind"], stop["step"]) == ("crashed", 70)


def test_so_does_a_patch_but_only_in_that_step(shop):
    source = world(HANDLED, f"if (n == 70) {BREAK}; sum += n;", headers=TRAP_HEADERS)
    shop.env["LIVE"] = "1"
    changed = shop.try_patch(source, "sum += n", "sum += n + (n == 80)")
    assert (changed["verdict"], changed["first_difference"]["step"]) == ("differs", 80)
    stop = shop.try_patch(source, "n == 70", "n >= 70")["patched"]["stop"]
    assert (stop["kind"], stop["step"]) == ("crashed", 71)


def test_a_rerun_passes_a_breakpoint_whose_handler_came_after_the_room_opened(shop):
    handle = edited(IGNORE, "SIG_IGN", "[](int) {}")
    game = shop.build(world("", f'{handle} if (n == 70) asm("int3");',
                            headers=["csignal", "cstdlib"]))
    shop.env["LIVE"] = "1"
    assert shop.json("rerun", shop.play(game, 100, lead=50), code=None)["verdict"] == "identical"


def test_a_patch_that_meets_one_there_has_no_verdict(shop):
    source = world("", edited(IGNORE, "SIG_IGN", "[](int) {}") + f"if (n == 700) {BREAK};",
                   headers=TRAP_HEADERS)
    shop.env["LIVE"] = "1"
    report = shop.try_patch(source, "700", "70")
    assert report["verdict"] == "inconclusive" and "breakpoint" in report["reason"]


def test_a_rerun_passes_a_breakpoint_that_a_debugger_let_pass(shop):
    game = shop.build(world("", f"if (n == 70) {BREAK};"))
    folder = shop.new_folder()
    run("gdb", "-nx", "-batch", "-ex", "run", "-ex", "continue", "--args", BIN / "acting-server",
        game, folder, 100, 50, env=shop.env, input="")
    report = shop.json("rerun", shop.marked_file_in(folder))
    assert (report["verdict"], report["last_step"]) == ("identical", 100)


@pytest.mark.parametrize("handler, signal", [("", "signal 11 "), ("abort();", "signal 5 ")])
def test_a_step_crashes_again_after_a_breakpoint_only_if_it_outlived_that(shop, handler, signal):
    members = edited(HANDLED, "(int) {}", f"(int) {{ {handler} }}")
    game = shop.build(world(members, f"if (n == 70) {{ {BREAK}; *(volatile int*)0 = 1; }}",
                            headers=TRAP_HEADERS))
    shop.env["LIVE"] = "1"
    assert signal in shop.tickrec("rerun", shop.play(game, 100, crashes=True), code=None).stdout


def test_a_rerun_passes_an_int1(shop):
    game = shop.build(world(HANDLED, 'if (n == 70) asm volatile(".byte 0xf1");',
                            headers=TRAP_HEADERS))
    shop.env["LIVE"] = "1"
    assert shop.json("rerun", shop.play(game, 100, lead=50), code=None)["verdict"] == "identical"


def test_a_zeroed_global_may_be_aligned_to_more_than_a_page(shop):
    source = world("", "arena[n] += 1 + *size + ++count;",
                   "alignas(65536) char arena[1 << 20]; int count = 5, *size = &count;")
    report = shop.try_patch(source, "+= 1 +", "+= 1 + (n == 70) +")
    assert (report["verdict"], report["first_difference"]["step"]) == ("differs", 70)
    assert shop.json("doctor", shop.build(source), "--steps", 100)["findings"] == []


@pytest.mark.parametrize("first", ["", "= {1}"], ids=["zeros", "initialised"])
def test_a_game_with_a_global_on_huge_pages_can_be_patched(shop, first):
    source = world("char* next = arena;", "*next++ += 1 + ++count;",
                   f"alignas(1 << 21) char arena[1 << 21] {first}; int count = 5;", ["cstdio"])
    report = shop.try_patch(source, "+= 1 +", '+= 1 + (n == 70 && puts("now")) +')
    assert (report["verdict"], report["first_difference"]["step"]) == ("differs", 70)
    assert report["from_step_0"] is None


@pytest.mark.xfail(strict=True, reason="journal/bugs/aligned-global-blocks-patches.md")
def test_so_can_one_that_relies_on_that_alignment(shop):
    source = world("char* volatile next = arena + 9;",
                   "*(char*)((uintptr_t)next >> 21 << 21) += 1;",
                   "alignas(1 << 21) char arena[1 << 21];", ["cstdio"])
    assert shop.try_patch(source, "+= 1", '+= 1 + (n == 70 && puts("now"))')["verdict"] == "differs"


def test_a_stream_of_the_games_own_must_be_closed_in_its_step(shop):
    source = world("FILE* console = nullptr; size_t bytes = 0;", """
        const auto take = [](void* self, const char*, size_t size) {
          return static_cast<World*>(self)->bytes += size, ssize_t(size);
        };
        if (!console) console = fopencookie(this, "w", {.write = take});
        fprintf(console, "step %lu", n), fflush(console); /* close */""", headers=HEADERS)
    kept, closed = shop.build_all(source,
                                  edited(source, "/* close */", "fclose(console), console = 0;"))
    assert shop.json("rerun", shop.play(closed, 100, lead=50))["verdict"] == "identical"
    done = serve(kept, shop.new_folder(), 100, (), 50, shop.env, code=None)
    assert "cannot be re-run" in done.stderr and "fopencookie" in done.stderr


def test_a_logger_may_make_any_ordinary_call_about_its_files(shop, tmp_path, monkeypatch):
    """Each of these throws if it fails. The folder was made before the steps that are re-run."""
    monkeypatch.chdir(tmp_path)
    shop.env["TMPDIR"] = str(tmp_path)
    game = shop.build(world("", """
        namespace fs = std::filesystem;
        const tickrec::OutsideWorld outside;
        if (n == 1) fs::create_directories(fs::temp_directory_path() / "logs");
        const fs::path folder = fs::canonical(fs::temp_directory_path() / "logs");
        const fs::path log = folder / "game.log";
        if (fs::space(folder).available < 1000) abort();
        fs::current_path(folder);
        std::ofstream(log, std::ios::app) << fs::read_symlink("/proc/self/exe");
        fs::copy_file(log, folder / "old.log", fs::copy_options::overwrite_existing);
        fs::resize_file(log, 0);
        fs::last_write_time(log, fs::last_write_time(log));
        fs::permissions(log, fs::perms::owner_all);
        fs::create_hard_link(log, folder / "latest"), fs::remove(folder / "latest");
        const int file = creat(fs::weakly_canonical(folder / "lock").c_str(), 0600);
        if (lockf(file, F_LOCK, 0) != 0 || close(file) != 0) abort();
        """, headers=["fcntl.h", "filesystem", "fstream", "unistd.h"]))
    assert shop.json("rerun", shop.play(game, 100, lead=50))["verdict"] == "identical"
