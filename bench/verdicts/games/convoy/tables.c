#include <stdarg.h>
#include <stdio.h>
#include <tickrec/game.h>

#include "convoy.h"

const CargoInfo cargo_info[NUM_CARGO] = {
    [CARGO_ORE] = {"ore", 8, 3},
    [CARGO_GRAIN] = {"grain", 5, 1},
    [CARGO_GLASS] = {"glass", 14, 2},
};

const RaiderInfo raider_info[] = {
    {"biker", 20, 4, 0.9f},
    {"buggy", 45, 7, 0.6f},
    {"rig", 90, 15, 0.3f},
};

Tuning tuning = {.truck_speed = 1.6f, .gun_range = 7.f, .gun_damage = 12, .late_fine = 45};
Stats stats;

int roll(World* w, int sides) {
  w->random = w->random * 6364136223846793005u + 1442695040888963407u;
  return (int)((w->random >> 33) % sides);
}

void say(uint32_t client, const char* format, ...) {
  char line[160];
  va_list arguments;
  va_start(arguments, format);
  int length = vsnprintf(line, sizeof line, format, arguments);
  va_end(arguments);
  tickrec_send(client, line, length);
}
