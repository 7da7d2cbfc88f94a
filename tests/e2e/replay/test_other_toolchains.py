"""What a newer glibc or g++ has a game import. Declarations and a small libm stand in for them."""
import re

import pytest

from harness import run
from workshop import Workshop, world

NEWER_GLIBC = """extern "C" {
    long parse(const char*, char**, int) asm("__isoc23_strtol");
    unsigned long parse_unsigned(const char*, char**, int) asm("__isoc23_strtoull");
    long parse_wide(const wchar_t*, wchar_t**, int) asm("__isoc23_wcstol");
    int scan(const char*, const char*, ...) asm("__isoc23_sscanf");
    size_t copy(char*, const char*, size_t) asm("strlcpy");
    size_t append(char*, const char*, size_t, size_t) asm("__strlcat_chk");
    }
    #define NEED(holds) if (!(holds)) tickrec_fail(#holds);
    #define READS(call, text, base, number, rest) \\
        NEED(call(text, &end, base) == number && std::string(end) == rest)"""


@pytest.fixture
def shop(tmp_path):
    return Workshop(tmp_path)


def newer_libm(folder):
    """Its default fmod is of version 2.38, as the real one's is."""
    (folder / "m.c").write_text("""
        __attribute__((symver("fmod@@GLIBC_2.38"))) void newer() {}
        __attribute__((symver("fmod@GLIBC_2.2.5"))) void older() {}""")
    (folder / "versions").write_text("GLIBC_2.2.5 {}; GLIBC_2.38 {};")
    run("gcc", "-shared", "m.c", "-Wl,--version-script=versions,-soname=libm.so.6", "-o", "m.so",
        cwd=folder, env=None)
    return folder / "m.so"


def test_a_game_for_a_newer_glibc_needs_only_2_36(shop):
    source = world("double rest = 0;", """
        char *end, text[6];
        const std::string ones = "0b" + std::string(64, '1');
        READS(parse, " -0b101x", 0, -5, "x") READS(parse, "0B11", 2, 3, "")
        READS(parse, "0b2", 0, 0, "b2") READS(parse, "00b1", 0, 0, "b1")
        READS(parse, "0b1", 16, 0xb1, "") READS(parse, "0b1", 10, 0, "b1")
        READS(parse, "b1", 0, 0, "b1") READS(parse, "017", 0, 15, "")
        errno = 0;
        READS(parse_unsigned, ones.c_str(), 0, ~0UL, "") NEED(errno == 0)
        READS(parse, ones.c_str(), 0, INT64_MAX, "") NEED(errno == ERANGE)
        READS(parse, ("-" + ones).c_str(), 0, INT64_MIN, "")
        NEED(parse_wide(L"0b110", nullptr, 0) == 6)
        int number = 0;
        NEED(scan("42", "%d", &number) == 1 && number == 42)
        NEED(copy(text, "abc", 6) == 3 && append(text, "defg", 6, 6) == 7)
        NEED(std::string(text) == "abcde")
        rest = std::fmod(n, 2.5);
        NEED(n != 6 || rest == 1)""", NEWER_GLIBC, ["cmath", "string"])
    game = shop.build(source, options=[newer_libm(shop.new_folder())])
    versions = re.findall(r"GLIBC_2\.(\d+)", run("objdump", "-T", game, env=None).stdout)
    assert max(map(int, versions)) <= 36
    assert shop.json("rerun", shop.play(game, 100, lead=50))["verdict"] == "identical"
    assert shop.json("doctor", game, "--steps", 20)["verdict"] == "safe"


# As in libgcc's unwinder and libstdc++'s std::to_chars, from version 13 on.
NEWER_GCC = """
    extern "C" int strfromf128(char*, size_t, const char*, __float128) noexcept;
    extern "C" [[gnu::used, gnu::retain]] void version_lock_lock_exclusive() {
      pthread_cond_wait(nullptr, nullptr);
    }
    namespace std {
    [[gnu::used, gnu::retain]] char decimal_point() { return *nl_langinfo(RADIXCHAR); }
    }
    char (*volatile point)() = std::decimal_point;"""


@pytest.mark.parametrize("more, verdict", [
    ("", "safe"), ("if (n == 999) pthread_cond_wait(nullptr, nullptr);", "unsafe")])
def test_the_doctor_does_not_blame_a_game_for_its_compilers_library(shop, more, verdict):
    game = shop.build(world("std::mutex lock; char text[16] = {};", f"""
        const std::lock_guard hold(lock);
        strfromf128(text, sizeof text, "%.1f", n);
        text[15] = point(); {more}""", NEWER_GCC, ["langinfo.h", "mutex"]))
    assert shop.json("doctor", game, "--steps", 20, code=None)["verdict"] == verdict


@pytest.mark.parametrize("option", ["-O0", "-O2"])
def test_clang_may_draw_real_numbers(shop, option):
    """The wanted values are g++'s, which works logl() out as it compiles."""
    game = shop.build(world("std::mt19937 dice{1}; double roll = 0;", """
        volatile long double small = 0x1p-16400L, near = 1 + 0x1p-60L, ten = 10, zero = 0;
        if (logl(ten) != 0x9.35d8dddaaa8ac17p-2L || logl(near) != 0xf.ffffffffffffff8p-64L ||
            logl(small) != -16400 * 0xb.17217f7d1cf79acp-4L || !std::isinf(logl(zero)))
          abort();
        for (const int mode : {FE_UPWARD, FE_DOWNWARD, FE_TONEAREST}) {
          if (fesetround(mode), fabsl(logl(ten) + logl(1 / ten)) > 0x1p-59) abort();
        }
        if (n == 1) roll = std::uniform_real_distribution<double>()(dice);
        """, headers=["cfenv", "cmath", "random"]), compiler="clang++-19",
                      options=[option])
    file = shop.play(game, 10)
    assert shop.json("rerun", file)["verdict"] == "identical"
    assert shop.json("inspect", file, "roll")["value"] == 0.9971848082302656
    shop.tickrec("doctor", game)
