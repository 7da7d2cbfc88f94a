"""Patches that change what is stored, though no player could tell."""
import pytest

from workshop import Workshop, world

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")
SORTED = world("std::vector<int*> all; int first = 0; char* spare = new char[4];", """
    if (n != 80) return;
    all.push_back(new int(1)); delete[] spare; all.push_back(new int(2)); spare = nullptr;
    first = **std::min_element(all.begin(), all.end());""", headers=["algorithm", "vector"])


@pytest.mark.parametrize("game, edits", [
    (world("int line = 0;", "/*more*/ if (n == 80) line = __LINE__;"), ("/*more*/", "\n")),
    (world("int pace = 0;", "if (n == 80) pace = RUN;", "#define RUN 2\n"), ("RUN 2", "RUN 20")),
    (SORTED, ("delete[] spare;", "", "spare = nullptr", "delete[] spare; spare = nullptr"))],
    ids=["line", "define", "address"])
def test_it_is_no_difference(tmp_path, game, edits):
    assert Workshop(tmp_path).try_patch(game, *edits)["verdict"] != "differs"
