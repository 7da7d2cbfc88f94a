"""A small game with three bugs, the 30 commits that follow its marks, and its nightly job."""
import itertools
import json
import re

from workshop import INPUT, JOIN, edited, world

GAME = world("""
    Enemy enemy;
    Hero hero;
    Hero* caster = &hero;
    int gold = 0;
    int* volatile chest = nullptr;""", """
    enemy.x += kSpeed;
    if (n % 100 == 0) hero.mana = 10, enemy.goal = Goal::Chase, enemy.stun = 0;
    for (const auto& action : actions) {
      if (action.kind != 0) continue;
      if (action.client == 1) hero.mana -= 4, gold += g_bounty;
      if (action.client == 2) enemy.stun = 20;
      if (action.client == 3) gold += *chest;
    }""", """
    constexpr int kSpeed = 2;
    int g_bounty = 3;
    enum class Goal { Idle, Chase };
    struct Enemy { long x = 0; int stun = 0; int mana = -1; Goal goal = Goal::Idle; };
    struct Hero { long score = 0; int mana = 10; };""")

# Each bug's client, the steps in which that acts, and its check. The last is a crash.
BUGS = {
    "debt": (1, (710, 840, 850, 860), "expect(world.caster.mana >= 0 and world.enemy.mana < 0)"),
    "stun": (2, (820,), 'if world.enemy.stun > 0 then expect(world.enemy.goal ~= "Chase" or '
                        'world.enemy.goal.name ~= "Chase") end'),
    "chest": (3, (880,), None)}
FIX = ("client == 1)", "client == 1 && hero.mana >= 4)")

# Each is a subject, its edits to the source, and perhaps a line for the file of renames.
COMMITS = [
    ("Fix the debt", FIX),
    ("Fix the stun", ("stun = 20", "stun = 20, enemy.goal = Goal::Idle")),
    ("Fix the chest", ("client == 3)", "client == 3 && chest)")),
    ("Tune speed", ("kSpeed = 2", "kSpeed = 3")),
    ("Add armour", ("long x = 0;", "short armour = 2; long x = 0;")),
    ("Tune the bounty", ("g_bounty = 3", "g_bounty = 4")),
    ("Rename gold", ("gold", "coins"), "World::gold=coins"),
    ("Add levels", ("long score = 0;", "long score = 0; int level = 1;")),
    ("Rename mana", ("hero.mana", "hero.energy", "int mana = 10", "int energy = 10"),
     "Hero::mana=energy"),
    ("Add fleeing", ("Idle, Chase }", "Idle, Flee, Chase }")),
    ("Score hits", ("coins += g_bounty", "coins += g_bounty, hero.score += hero.level")),
    ("Rename Chase", ("Chase", "Hunt"), "Goal::Chase=Hunt"),
    ("Count waves", ("int g_bounty", "int g_waves = 0, g_bounty", "== 0) h", "== 0) ++g_waves, h")),
    ("Tune the stun", ("stun = 20", "stun = 25")),
    ("Add y", ("long x = 0;", "long y = 1, x = 0;")),
    ("Tidy up, and lose the first fix", (" && hero.energy >= 4", "")),
    ("Add wind", ("int coins = 0;", "double wind = 0.5; int coins = 0;")),
    ("Let it blow", ("enemy.x += kSpeed;", "enemy.x += kSpeed, wind += 0.25;")),
    ("Fix the debt again", (FIX[0], FIX[1].replace("mana", "energy"))),
    ("Widen coins", ("int coins", "long coins")),
    ("Rename energy", ("energy", "focus"), "Hero::energy=focus"),
    ("Use the name mana again", ("int level = 1;", "int level = 1; int mana = -7;")),
    ("Remove armour", ("short armour = 2; ", ""), "Enemy::armour="),
    ("Tune speed again", ("kSpeed = 3", "kSpeed = 1")),
    ("Rename stun", ("stun", "daze"), "Enemy::stun=daze"),
    ("Reorder the world", ("Enemy enemy;", "", "Hero hero;", "Hero hero; Enemy enemy;")),
    ("Add patrols", ("{ Idle,", "{ Patrol, Idle,")),
    ("Tune focus", ("focus = 10", "focus = 11")),
    ("Add runes", ("long score = 0;", "int runes[4] = {}; long score = 0;")),
    ("Move y", ("wind += 0.25;", "wind += 0.25, ++enemy.y;"))]
SOURCES = list(itertools.accumulate(COMMITS, lambda source, commit: edited(source, *commit[1]),
                                    initial=GAME))


def without_fixes(source):
    return re.sub(r" && hero\.\w+ >= 4| && chest|, enemy\.goal = Goal::Idle", "", source)


def bugs_after(commits):
    has = {"debt": commits < 1 or 16 <= commits < 19, "stun": commits < 2, "chest": commits < 3}
    return {bug for bug in BUGS if has[bug]}


def renames_after(commits):
    return "".join(f"{commit[2]}  # {commit[0]}\n" for commit in COMMITS[:commits] if commit[2:])


def export_bugs(shop, build):
    """A folder with BUG.tickrec and BUG.lua. As for old marks, the sessions' starts are gone."""
    folder = shop.new_folder()
    for bug, (client, steps, check) in BUGS.items():
        actions = [(1, JOIN, client, "ana"), *((54000 + n, INPUT, client, "x") for n in steps)]
        file = shop.play(build, 54900, actions, crashes=check is None)
        shop.tickrec("export", file, "--window-only", "-o", folder / f"{bug}.tickrec")
        if check:
            (folder / f"{bug}.lua").write_text(f"function check(world)\n  {check}\nend\n")
    return folder


def import_bugs(cluster, folder):
    """Makes each a fixed mark that keeps its check, and has its name for a ticket."""
    marks = {bug: cluster.json("import", folder / f"{bug}.tickrec")["mark"] for bug in BUGS}
    for bug, mark in marks.items():
        check = ["--check", folder / f"{bug}.lua"] if BUGS[bug][2] else []
        cluster.tickrec("edit", mark, "--status=fixed", "--ticket", bug, *check)
    return marks


def nightly(cluster, shop, build, commits):
    """Whether it had to rebase, and each bug's case."""
    suite = ["--status=fixed", "--build", build, "--json"]
    renames = cluster.folder / "renames.txt"
    renames.write_text(renames_after(commits))

    def batch():
        return json.loads(cluster.tickrec("batch", *suite, code=None).stdout)
    results = batch()
    if rebases := results["inconclusive"] + results["errors"] > 0:
        unfixed = shop.build(without_fixes(SOURCES[commits]))
        cluster.tickrec("rebase", "--status=fixed", "--build", unfixed, "--renames", renames)
        results = batch()
    return rebases, {cluster.json("show", case["name"])["facts"]["ticket"]: case
                     for case in results["cases"]}
