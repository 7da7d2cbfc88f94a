"""A patch that leaks is not `equivalent`, though no value shows that yet."""
import pytest

from workshop import Workshop, world

known_issue = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")
FILES = "#include <fcntl.h>\n#include <unistd.h>\n#include <string>\n"
SAVE = "if (n % 6 == 0) { int file = open(NAME, O_WRONLY | O_CREAT, 0644); close(file); }"
SHARED = world("std::shared_ptr<int> boss = std::make_shared<int>(5); /* more */", """if (n == 70) {
        union Slot { Slot() {} ~Slot() {} std::shared_ptr<int> held; } slot;
        new (&slot.held) std::shared_ptr<int>(boss);
        slot.held.~shared_ptr();
      }""", "#include <memory>\n")
LEAK = "slot.held.~shared_ptr();", ""


@pytest.fixture
def shop(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    return Workshop(tmp_path)


@pytest.mark.parametrize("name", ['"save"', "std::to_string(n).c_str()"], ids=["one", "many"])
def test_files_that_are_not_closed(shop, name):
    source = world("", SAVE.replace("NAME", name), FILES)
    report = shop.try_patch(source, "close(file);", "")
    assert report["verdict"] == "inconclusive" and "(open files)" in str(report)
    ignoring = shop.try_patch(source, "close(file);", "", flags=["--ignore", "(open files)"])
    assert ignoring["verdict"] == "equivalent"


@known_issue
def test_a_file_that_is_left_open_once(shop):
    source = world("", SAVE.replace("NAME", '"save"').replace("% 6 == 0", "== 70"), FILES)
    assert shop.try_patch(source, "close(file);", "")["verdict"] == "inconclusive"


def test_a_new_log_is_no_leak(shop):
    report = shop.try_patch(world("", "/* log */", FILES), "/* log */",
                            'if (n == 70) open("log", O_WRONLY | O_CREAT, 0644);')
    assert report["verdict"] in ("identical", "equivalent")


@pytest.mark.parametrize("more", [
    pytest.param((), id="alone"),
    pytest.param(("/* more */", "int other = 0;"), id="with_a_new_field", marks=known_issue)])
def test_a_reference_that_is_not_dropped(shop, more):
    report = shop.try_patch(SHARED, *LEAK, *more)
    assert report["verdict"] == "inconclusive" and "(owners)" in str(report)


def test_a_new_owner_is_no_leak(shop):
    report = shop.try_patch(SHARED, "/* more */", "std::shared_ptr<int> last = boss;")
    assert report["verdict"] == "equivalent"


def test_what_is_left_of_a_functions_address_is_no_certain_difference(shop):
    """As in a freed block whose first byte a pool has overwritten."""
    source = world("void* freed = calloc(1, 8);", "*(char**)freed = (char*)first + 1;",
                   "#include <cstdlib>\nvolatile int sink; void first() { sink = 1; }"
                   "void second() { sink = 2; }")
    report = shop.try_patch(source, "(char*)first + 1", "(char*)(n < 70 ? first : second) + 1")
    assert report["verdict"] == "inconclusive"
