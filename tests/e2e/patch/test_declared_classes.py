"""g++ only declares most classes of its library that have a vtable. Their bytes are state too."""
import pytest

from workshop import Workshop, world

HEADERS = ["map", "optional", "sstream", "stdexcept", "unordered_map", "variant"]
HOLDERS = {
    "optional": ("std::optional<std::runtime_error> held;", 'held.emplace("red");'),
    "optional_stream": ("std::optional<std::ostringstream> held;", 'held.emplace() << "red";'),
    "variant": ("std::variant<int, std::runtime_error> held;", 'held = std::runtime_error("red");'),
    "map": ("std::map<int, std::ostringstream> held;", 'held[1] << "red";'),
    "hash_table": ("std::unordered_map<int, std::runtime_error> held;", 'held.emplace(1, "red");'),
    "array": ("std::ostringstream held[2];", 'held[1] << "red";'),
}


@pytest.fixture(scope="module")
def shop(tmp_path_factory):
    return Workshop(tmp_path_factory.mktemp("shop"))


def game_of(case, step):
    members, store = HOLDERS[case]
    return world(members + "int score = 0;", f"if (n == {step}) {store} score += n == 90;",
                 headers=HEADERS)


@pytest.mark.parametrize("case", HOLDERS)
def test_another_text_in_one_is_not_passed(shop, case):
    report = shop.try_patch(game_of(case, 80), '"red"', '"blu"')
    assert report["verdict"] == "inconclusive" and "step 80" in report["reason"], report


@pytest.mark.parametrize("case", HOLDERS)
def test_one_that_stays_the_same_hides_no_other_difference(shop, case):
    report = shop.try_patch(game_of(case, 20), "score += n == 90;",
                            "score += std::to_string(n) == std::string(1, '9') + '1';")
    assert (report["verdict"], report["first_difference"]["step"]) == ("differs", 90), report


@pytest.mark.xfail(strict=True, reason="journal/bugs/declared-class-not-compared.md")
def test_what_a_variants_last_value_left_beside_one_is_no_state(shop):
    game = world("std::variant<Move, std::runtime_error> held;",
                 'if (n == 70) held = Move{1, 2, 3, 4}; if (n == 80) held.emplace<1>("red");',
                 "struct Move { long from, to, cost, turn; };", HEADERS)
    report = shop.try_patch(game, "cost, turn;", "turn, cost;", "3, 4", "4, 3")
    assert report["verdict"] == "equivalent", report
