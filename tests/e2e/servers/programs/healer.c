/* usage: healer [PORT]
 * A server whose clients scramble each packet with the last key that it sent them, over UDP. A
 * packet is one byte: 'h' to heal, 'w' for a wound, 'm' for F8. The reply is the health and the
 * next key. */
#include <netinet/in.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <tickrec/server.h>
#include <unistd.h>

#ifndef SHOWN
#define SHOWN health
#endif

int health = 50;
int heals;
static unsigned char key;
static volatile sig_atomic_t is_told_to_stop;

static void stop(int number) { is_told_to_stop = number; }

__attribute__((noinline)) static void apply(unsigned char input) {
  if (input == 'h') health += 30, ++heals;
  if (input == 'w') health /= 2;
#ifdef FIXED
  if (health > 100) health = 100;
#endif
#ifdef LUCKY
  if (health == 110) health = 100;
#endif
}

__attribute__((noinline)) static void run_frame(int udp) {
  struct sockaddr_in peer;
  socklen_t size = sizeof peer;
  unsigned char input = 0;
  const int has_packet = recvfrom(udp, &input, 1, 0, (struct sockaddr*)&peer, &size) == 1;
  input ^= key;
  if (has_packet && input == 'm') tickrec_mark(7, "ana", "I have too much health");
#ifdef FRAGILE
  if (has_packet && strchr(".hwm", input) == NULL) abort();
#endif
#ifdef RAW
  if (has_packet) apply(input);
#else
  if (has_packet) tickrec_put_input(0, &input, 1);
  while (tickrec_take_input(NULL, &input, 1) > 0) apply(input);
#endif
  if (!has_packet) return;
  key = key * 31 + SHOWN;
  const unsigned char reply[] = {SHOWN, key};
  sendto(udp, reply, sizeof reply, 0, (struct sockaddr*)&peer, size);
}

int main(int count, char** arguments) {
  struct sockaddr_in own = {
      AF_INET, htons(count > 1 ? atoi(arguments[1]) : 0), {htonl(INADDR_LOOPBACK)}, {0}};
  socklen_t size = sizeof own;
  const int udp = socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0);
  if (bind(udp, (struct sockaddr*)&own, size) != 0) return perror("bind"), 7;
  getsockname(udp, (struct sockaddr*)&own, &size);
  signal(SIGTERM, stop);
  setlinebuf(stdout);
  printf("{\"event\": \"port\", \"port\": %d}\n", ntohs(own.sin_port));
  while (!is_told_to_stop) {
    run_frame(udp);
    uint32_t player = 0;
    for (const char* text; (text = tickrec_next_answer(&player)) != NULL;)
      printf("{\"event\": \"answer\", \"player\": %u, \"text\": \"%s\"}\n", player, text);
    tickrec_end_step();
    usleep(10000);
  }
  return 42;
}
