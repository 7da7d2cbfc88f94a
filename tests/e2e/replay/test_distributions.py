"""<random>'s distributions are recorded with either compiler."""
import pytest

from harness import run
from workshop import Workshop, world

DISTRIBUTIONS = ["uniform_real_distribution<float>()", "uniform_real_distribution<long double>()",
                 "normal_distribution<>()", "bernoulli_distribution()",
                 "poisson_distribution<>(30)", "binomial_distribution<>(100)",
                 "geometric_distribution<>()", "exponential_distribution<>()",
                 "gamma_distribution<>()", "discrete_distribution<>({1, 2})"]
GENERATORS = ["mt19937", "mt19937_64", "minstd_rand", "ranlux24", "ranlux48"]


@pytest.mark.parametrize("compiler", ["g++", "clang++-19"])
@pytest.mark.parametrize("level", ["-O0", "-O2"])
def test_a_game_that_draws_real_numbers_re_runs(tmp_path, compiler, level):
    shop = Workshop(tmp_path)
    members = "".join(f"std::{name} {name}_;" for name in GENERATORS)
    step = "".join(f"sum += std::{each}({name}_);" for each in DISTRIBUTIONS for name in GENERATORS)
    game = shop.build(world(members + "double sum = 0;", step, "#include <random>\n"),
                      compiler=compiler, options=[level])
    report = shop.json("rerun", shop.play(game, 100, lead=50))
    assert report["verdict"] == "identical"
    assert "logl" not in run("nm", "-D", "--undefined-only", game, env=shop.env).stdout


def test_the_long_logarithm_agrees_with_processors(tmp_path):
    step = """std::mt19937_64 dice(n);
        const auto require = [](bool holds) { if (!holds) tickrec_fail("they disagree"); };
        for (int count = 0; count < 2000; ++count) {
          const int power = count % 2 ? int(dice() % 32000) - 16063 : -63 - int(dice() % 2);
          volatile long double value = ldexpl(dice() | 1ULL << 63, power);
          require(fabsl(logl(value) - processors(value)) <= fabsl(processors(value)) * 0x1p-62L);
        }
        volatile long double zero = 0;
        require(logl(zero) == -INFINITY && std::isnan(logl(zero - 1)));
        require(logl(1 / zero) == INFINITY);"""
    before = """#include <cmath>
        #include <random>
        long double processors(long double value) {
          long double result;
          asm("fldln2; fxch; fyl2x" : "=t"(result) : "0"(value) : "st(1)");
          return result;
        }"""
    shop = Workshop(tmp_path)
    shop.play(shop.build(world("", step, before)), 100, lead=50)
