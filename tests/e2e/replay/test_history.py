"""`history` lists each change, whether or not its text shows it."""
import pytest

from workshop import Workshop, world

GAME = world("""
    std::variant<Idle, Chase> goal;
    std::variant<int, int> twin;
    std::unique_ptr<State> state = std::make_unique<Patrol>();
    std::string chat = std::string(210, '.');
    std::function<int()> think = [] { return 1; };
    std::function<int()> count = [calls = 0]() mutable { return ++calls; };
    Link* chain = nullptr;
    std::vector<int> moved{1, 2};""", """
    for (int i = 0; n == 1 && i < 1500; ++i) chain = new Link{chain};
    if (n == 50) moved.reserve(100), state = std::make_unique<Patrol>();
    if (n != 70) return;
    goal = Chase{};
    twin.emplace<1>(0);
    state = std::make_unique<Attack>();
    chat += "bob has left";
    think = [] { return 2; };
    count();
    moved[1] = 3;
    Link* link = chain;
    for (int i = 0; i < 1200; ++i) link = link->next;
    link->load = 1;""", """
    struct Idle { int steps = 0; };
    struct Chase { int steps = 0; };
    struct State { virtual ~State() = default; int steps = 0; };
    struct Patrol : State {};
    struct Attack : State {};
    struct Link { Link* next; int load = 0; };""", ["functional", "memory", "variant", "vector"])


@pytest.fixture(scope="module")
def shop(tmp_path_factory):
    return Workshop(tmp_path_factory.mktemp("shop"))


@pytest.fixture(scope="module")
def file(shop):
    return shop.play(shop.build(GAME), 100, lead=60)


def steps_of(shop, file, path):
    return [change["step"] for change in shop.json("history", file, path)["changes"]]


@pytest.mark.parametrize("path", ["goal", "twin", "state", "chat", "think", "count", "chain",
                                  "moved", ""])
def test_each_change_is_listed_and_a_move_is_not(shop, file, path):
    assert steps_of(shop, file, path) == [40, 70]


@pytest.mark.parametrize("path", ["target", "turn"])
def test_a_new_target_is_listed_though_it_has_the_path_of_the_last(shop, path):
    game = world("""
        std::list<int> order{1, 2, 3};
        std::list<int>::iterator turn = order.begin();
        int* target = &order.front();""",
                 "if (n == 70) ++turn, order.pop_front(), target = &order.front();",
                 headers=["list"])
    assert steps_of(shop, shop.play(shop.build(game), 100, lead=60), path) == [40, 70]


def test_a_scripts_classes_and_functions_are_followed(shop):
    game, = shop.build_scripts("""
        local Idle, Chase = {}, {}
        hero = { brain = setmetatable({}, Idle) }
        local walk, run = function() return 1 end, function() return 2 end
        hero.gait = walk
        function on_step(n)
          now = n
          if n == 60 then setmetatable(hero.brain, Chase) end
          if n == 70 then hero.gait = run end
        end""")
    assert steps_of(shop, shop.play(game, 100, lead=60), "lua.hero") == [40, 60, 70]
