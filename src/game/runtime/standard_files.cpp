// What the game assigns to stdin, stdout and stderr. The world knows if a step has pointed one at a
// file of its own. Which console or log it is otherwise may depend on an OutsideWorld scope, so
// that is only logged, for a restored process.
#include <array>
#include <utility>

#include "game/runtime/console.hpp"
#include "game/runtime/process.hpp"

extern "C" {
extern FILE *__wrap_stdin, *__wrap_stdout, *__wrap_stderr;
// For each of those three, one more than the number of the file's stand-in that it has been pointed
// at, or zero. An older build also has a console's. A patch takes it over by its name and size.
IN_WORLD(standard_files) uint8_t tickrec_standard_files[3];
}

namespace tickrec::ingame {
namespace {

constexpr int kCount = 3;
constexpr FILE** kStandardFiles[kCount] = {&__wrap_stdin, &__wrap_stdout, &__wrap_stderr};

// For each, the number of the console that it is. This is stored (docs/formats/readings.md).
using Consoles = std::array<uint8_t, kCount>;
constexpr Consoles kFirstConsoles{0, 1, 2};
constexpr const char* kSubject = "its standard files";

// What each is in a scope, if a scope has chosen.
FILE* scopes_files[kCount];
// What each was before the last scope, and what that scope was given.
FILE* steps_files[kCount];
FILE* given_files[kCount];
bool is_restored = false;  // And has not stepped since.

bool is_worlds(const FILE* stream) { return number_of_stand_in(stream).value_or(0) >= kCount; }

void carry_consoles() {
  if (std::exchange(is_restored, false)) {
    Consoles logged = kFirstConsoles;
    ask_loader(Request::kRecallState, kSubject, 0, &logged, sizeof logged);
    for (int which = 0; which < kCount; ++which) {
      if (logged[which] != which)
        *kStandardFiles[which] = stand_in_numbered(logged[which] % kCount);
    }
  }
  Consoles now = kFirstConsoles;
  for (int which = 0; which < kCount; ++which) {
    const FILE* const stream = *kStandardFiles[which];
    if (!is_worlds(stream)) now[which] = number_of_stand_in(stream).value_or(which);
  }
  if (now != kFirstConsoles) ask_loader(Request::kLogState, kSubject, 0, &now, sizeof now);
}

}  // namespace

void take_standard_files_from_world() {
  const Call call = exchange().call;
  const bool is_new_world = call == Call::kCreate || call == Call::kResume || call == Call::kAdopt;
  for (int which = 0; which < kCount; ++which) {
    FILE*& now = *kStandardFiles[which];
    if (const int kept = tickrec_standard_files[which]) {
      now = stand_in_numbered(kept - 1);
    } else if (is_worlds(now) || (is_new_world && is_stand_in(now))) {
      now = stand_in_numbered(which);
    }
  }
  if (is_new_world) is_restored = call != Call::kCreate;
  if (call == Call::kStep) carry_consoles();
}

void note_standard_files_before_jobs() {
  for (int which = 0; which < kCount; ++which)
    given_files[which] = steps_files[which] = *kStandardFiles[which];
}

void note_standard_files_before_scope() {
  note_standard_files_before_jobs();
  for (int which = 0; which < kCount; ++which) {
    FILE*& now = *kStandardFiles[which];
    if (is_stand_in(now) && scopes_files[which] != nullptr) now = scopes_files[which];
    if (is_worlds(now)) now = stand_in_numbered(which);  // To print there would change the world.
    given_files[which] = now;
  }
}

void note_standard_files_after_scope() {
  for (int which = 0; which < kCount; ++which) {
    FILE*& now = *kStandardFiles[which];
    FILE* const steps = steps_files[which];
    FILE* const own = stand_in_numbered(which);
    FILE* const back = is_stand_in(steps) ? steps : own;
    if (now == given_files[which]) {
      now = steps;
    } else if (back == own && !is_stand_in(now)) {
      scopes_files[which] = nullptr;  // It is a log, to which steps print too.
    } else {
      scopes_files[which] = now != back ? now : nullptr;
      now = back;
    }
  }
}

void put_standard_files_in_world() {
  for (int which = 0; which < kCount; ++which) {
    const FILE* const now = *kStandardFiles[which];
    const auto number = static_cast<uint8_t>(number_of_stand_in(now).value_or(-1) + 1);
    uint8_t& kept = tickrec_standard_files[which];
    if (kept != number && (kept != 0 || is_worlds(now))) kept = is_worlds(now) ? number : 0;
  }
}

}  // namespace tickrec::ingame
