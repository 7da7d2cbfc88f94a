/* play SEED COME_AND_GO STEPS [SWITCH [OLD NEW]]: the end of a plain build. The patch is on after
 * step SWITCH, or from the start if that is -1. Without SWITCH, no state is printed. With the
 * folders OLD and NEW, the scripts come from OLD, and the switch reloads them from NEW. Lines: ">"
 * a message, "!" a bug, "@" the state after a step, "." the end without a crash. */
#include <signal.h>
#include <stdlib.h>
#include <unistd.h>

#include "../bots.h"

static uint64_t sent_hash;

static void tickrec_send(uint32_t client, const void* data, size_t size) {
  char* text = strndup((const char*)data, size);
  sent_hash = mix_text(mix(sent_hash, client), text);
  printf(">%s\n", text);
  find_bugs_in_message(text);
  free(text);
}

static const void* tickrec_asset(const char* name, size_t* size) {
  enum { LONGEST = 1 << 16 };
  char* text = (char*)calloc(LONGEST, 1);
  *size = ON ? sprintf(text, "ON = true ") : 0;
  *size += fread(text + *size, 1, LONGEST / 2, fopen(name, "r"));
  return text;
}

static void crash(int signal) {
  fflush(stdout);
  _exit(1);
}

static void tickrec_fail(const char* reason) {
  fprintf(stderr, "%s\n", reason);
  crash(0);
}

int main(int count, char** arguments) {
  Bots bots = {.random = strtoull(arguments[1], NULL, 10), .come_and_go = arguments[2][0] == '1'};
  const long steps = atol(arguments[3]), switch_after = count > 4 ? atol(arguments[4]) : steps;
  signal(SIGSEGV, crash), signal(SIGFPE, crash), signal(SIGABRT, crash);
  if (count > 5 && chdir(arguments[5]) != 0) return 2;
  if (switch_after < 0) ON = true, switch_on(true);
  void* state = tickrec_game_definition.create(bots.random, "", 0);
  for (long number = 0; number <= steps; number++) {
    if (number > 0) {
      tickrec_action actions[BOTS];
      size_t sent = 0;
      for (uint32_t client = 1; client <= BOTS; client++) {
        const int kind = bots_act(&bots, client);
        if (kind >= 0) actions[sent++] = (tickrec_action){kind, client, 3, bots.keys[client]};
      }
      tickrec_game_definition.step(state, number, actions, sent);
    }
    find_bugs_in_state(state);
    printf("@messages=");
    part_hash = sent_hash, sent_hash = 0;
    if (count > 4) put_state(state);
    printf("%" PRIx64 "\n", part_hash);
    if (number == switch_after && count > 6) reloads = chdir(arguments[6]) == 0;
    if (number == switch_after) ON = true, switch_on(false);
  }
  puts(".");
}
