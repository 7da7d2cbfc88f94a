/* A dedicated server that keeps one balance, which it wrongly lets pass a limit. Each reply has the
 * number of its frame, which is its step, so a client knows what every step held. */
#include <netinet/in.h>
#include <signal.h>
#include <stdio.h>
#include <tickrec/server.h>
#include <unistd.h>

enum { kLimit = 100 };

struct Request {
  uint32_t amount; /* 0 takes out half. */
  uint32_t press;  /* If it is not 0, this is F8 and no deposit. */
};

struct Account {
#ifdef WIDER
  uint64_t unused;
#endif
  uint32_t balance;
  uint32_t deposits;
} account;

static volatile sig_atomic_t is_told_to_stop;

static void stop(int number) { is_told_to_stop = number; }

__attribute__((noinline)) static void deposit(uint32_t amount) {
#ifdef HARMLESS
  if (amount > 1000000) return;
#endif
  account.balance = amount != 0 ? account.balance + amount : account.balance / 2;
  ++account.deposits;
#ifdef FIXED
  if (account.balance > kLimit) account.balance = kLimit;
#endif
}

__attribute__((noinline)) static void run_frame(int udp, uint32_t frame) {
  struct sockaddr_in peer;
  socklen_t size = sizeof peer;
  struct Request request = {0, 0};
  const int has_packet =
      recvfrom(udp, &request, sizeof request, 0, (struct sockaddr*)&peer, &size) > 0;
  if (has_packet && request.press != 0) tickrec_mark(request.press, NULL, "too much");
  if (has_packet && request.press == 0)
    tickrec_put_input(0, &request.amount, sizeof request.amount);
  for (uint32_t amount = 0; tickrec_take_input(NULL, &amount, sizeof amount) > 0;) deposit(amount);
  if (!has_packet) return;
  const uint32_t reply[] = {frame, account.balance};
  sendto(udp, reply, sizeof reply, 0, (struct sockaddr*)&peer, size);
}

int main(void) {
  struct sockaddr_in own = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}, {0}};
  socklen_t size = sizeof own;
  const int udp = socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0);
  if (bind(udp, (struct sockaddr*)&own, size) != 0) return perror("bind"), 1;
  getsockname(udp, (struct sockaddr*)&own, &size);
  signal(SIGTERM, stop);
  setlinebuf(stdout);
  printf("%d\n", ntohs(own.sin_port));
  for (uint32_t frame = 0; !is_told_to_stop; ++frame) {
    run_frame(udp, frame);
    uint32_t press = 0;
    for (const char* text; (text = tickrec_next_answer(&press)) != NULL;)
      printf("%u %s\n", press, text);
    tickrec_end_step();
    usleep(10000);
  }
}
