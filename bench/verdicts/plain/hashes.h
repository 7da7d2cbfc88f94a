/* What a game's state.inc writes its state with. It comes first in a plain build, as C or C++. */
#pragma once
#include <inttypes.h>
#include <stdbool.h>
#include <stdio.h>
#include <string.h>

#ifdef __cplusplus
#include <bits/stdc++.h>
template <typename T>
void assign(T& to, const T& from) {
  to = from;
}
template <typename T, size_t N>
void assign(T (&to)[N], const T (&from)[N]) {
  std::copy_n(from, N, to);
}
#else
#define assign(to, from) memcpy(&to, &from, sizeof to)
#endif

static bool ON; /* Whether the patch is switched on. */
static bool reloads;
static uint64_t part_hash;

static uint64_t mix(uint64_t hash, uint64_t word) {
  hash = (hash * 31 + word + 1) * 0x9fb21c651e98df25u;
  return hash ^ hash >> 29;
}

static uint64_t mix_number(uint64_t hash, double number) {
  uint64_t bits;
  memcpy(&bits, &number, sizeof bits);
  return mix(mix(hash, bits >> 32), bits);
}

static uint64_t mix_text(uint64_t hash, const char* text) {
  while (*text) hash = mix(hash, *text++);
  return mix(hash, 0);
}

/* Ends one part of the state and starts the next. A name with "?" may or may not count as state. */
static void part(const char* name) {
  printf("%" PRIx64 " %s=", part_hash, name);
  part_hash = 0;
}

static void put_hash(uint64_t hash) { part_hash = mix(part_hash, hash); }
static void put_text(const char* text) { part_hash = mix_text(part_hash, text); }
static void bug(const char* name) { printf("!%s\n", name); }

#define PUT(...)                                                  \
  ({                                                              \
    const double numbers[] = {__VA_ARGS__};                       \
    for (size_t n = 0; n < sizeof numbers / sizeof *numbers; n++) \
      part_hash = mix_number(part_hash, numbers[n]);              \
  })

/* A value's place among the original's enumerators, so that renumbering them changes nothing. */
#define WHICH(value, ...)                                                            \
  ({                                                                                 \
    const int names[] = {__VA_ARGS__};                                               \
    size_t place = 0;                                                                \
    while (place < sizeof names / sizeof *names && names[place] != (value)) place++; \
    place;                                                                           \
  })
