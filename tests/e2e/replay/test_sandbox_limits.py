"""A build in the sandbox can take only so much of the machine."""
import pytest

from harness import DIFFERS
from workshop import Workshop, edited, world

GAME = world("int got = 0;", "if (n == 50) { const tickrec::OutsideWorld outside; /* try */ }",
             headers=["csignal", "pthread.h", "sys/syscall.h", "unistd.h"])


@pytest.mark.parametrize("attempt, least, most", [
    ("""pthread_attr_t small;
        pthread_attr_init(&small);
        pthread_attr_setstacksize(&small, 1 << 16);
        for (pthread_t thread; got < 400; ++got)
          if (pthread_create(&thread, &small, [](void*) -> void* { for (;;) sleep(99); }, 0)) break;
     """, 200, 255),
    ("""signal(SIGXFSZ, SIG_IGN);
        got = 1;
        for (int fd = 3; fd < 20; ++fd)
          got += syscall(SYS_lseek, fd, 5LL << 30, 0) > 0 && syscall(SYS_write, fd, "", 1) == 1;
     """, 1, 1)], ids=["threads", "files larger than a world"])
def test_a_build_gets_only_so_many(tmp_path, attempt, least, most):
    shop = Workshop(tmp_path)
    original, patch = shop.build_all(GAME, edited(GAME, "/* try */", attempt))
    report = shop.json("rerun", shop.play(original, 100, lead=60), "--build", patch, code=DIFFERS)
    assert least <= int(report["first_difference"]["fields"][0]["patched"]) <= most
