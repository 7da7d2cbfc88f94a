"""--game-output shows all that a game printed, wherever it leads."""
import pytest

from workshop import Workshop, world


@pytest.mark.parametrize("text, crashes", [("LINE\\n", False), ("LINE", False), ("LINE\\n", True)])
def test_a_pipe_gets_every_line(tmp_path, text, crashes):
    shop = Workshop(tmp_path)
    game = shop.build(world("", f'printf("{text}"); if (n == 60 && {crashes:d}) abort();',
                            headers=["cstdio", "cstdlib"]))
    file = shop.play(game, 60, crashes=crashes)
    assert shop.tickrec("rerun", file, "--game-output").stderr.count("LINE") == 60
