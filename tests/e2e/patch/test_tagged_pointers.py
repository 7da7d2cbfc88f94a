"""The low bits of a pointer are state, whatever lies at its target."""
import pytest

from workshop import Workshop, world


@pytest.fixture(scope="module")
def shop(tmp_path_factory):
    return Workshop(tmp_path_factory.mktemp("shop"))


NODE = "struct Node { Node* parent; int key; }; alignas(16) char g_arena[256];"
TAG = "if (n == 80) node = (Node*)((uintptr_t)node | 0);"
IN_ARENAS = {
    "member": "alignas(16) char arena[256] = {}; Node* node = (Node*)(arena + 32);",
    "heap": "char* arena = new char[256](); Node* node = (Node*)(arena + 32);",
    "global": "Node* node = (Node*)(g_arena + 32);",
}


def test_a_tag_in_the_only_pointer_to_zeros_differs(shop):
    report = shop.try_patch(world("Node* node = new Node();", TAG, NODE), "| 0", "| 1")
    assert report["verdict"] == "differs" and report["first_difference"]["step"] == 80, report


@pytest.mark.parametrize("case", IN_ARENAS)
def test_a_tag_in_a_pointer_into_an_arena_is_noticed(shop, case):
    report = shop.try_patch(world(IN_ARENAS[case], TAG, NODE), "| 0", "| 1")
    assert report["verdict"] == "inconclusive", report
    assert "step 80" in report["reason"] and "tag" in report["reason"], report


def test_an_equal_tag_is_no_difference(shop):
    game = world("Node* node = nullptr;", """
        if (n != 80) return;
        char* volatile scratch = nullptr;
        node = (Node*)((uintptr_t) new Node() | 1);
        delete[] scratch;""", NODE)
    report = shop.try_patch(game, "scratch = nullptr", "scratch = new char[16]")
    assert report["verdict"] == "equivalent", report


def test_a_tag_is_noticed_at_another_place_in_an_arena(shop):
    game = world("alignas(16) char arena[256] = {}; Node* node = nullptr;",
                 "if (n == 80) node = (Node*)(arena + 32);", NODE)
    assert shop.try_patch(game, "+ 32", "+ (64 | 1)")["verdict"] == "inconclusive"
