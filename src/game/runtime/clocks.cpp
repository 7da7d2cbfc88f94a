// The clocks. A room reads the machine's once for each step and logs that, so time stands still
// within a step, and a patch may look at it more or less often. Local time is UTC.
#include "game/runtime/clocks.hpp"

#include <sys/time.h>

#include <ctime>

#include "game/runtime/instructions.hpp"
#include "game/runtime/shared_pages.hpp"
#include "game/runtime/static_draws.hpp"

REAL(clock_gettime);
REAL(nanosleep);
REAL(localtime_r);
REAL(mktime);
REAL(tzset);

namespace tickrec::ingame {
namespace {

constexpr int64_t kSecondNs = 1'000'000'000;
constexpr int64_t kMicrosecondNs = 1000;
// Engines take a steady clock's zero for "never".
constexpr int64_t kSteadyStartNs = 1000 * kSecondNs;
// A step that looks this often is waiting for time to pass, so each further look lets some.
constexpr uint64_t kMostStillReadings = 100'000;
constexpr int64_t kWaitNs = 10'000;
constexpr const char* kLookSubject = "its steady clock";

bool has_looked = false;  // At that clock, since keep_engines_time().

// The constructors of a game that owns its memory run in each process, before it plays.
bool has_rooms_clock() {
  return must_be_reproducible() || (is_in_call() && lane().outside_depth == 0);
}

int64_t game_time_ns() {
  const uint64_t step = exchange().step, rate = tickrec_game_definition.steps_per_second;
  return static_cast<int64_t>(step / rate * kSecondNs + step % rate * kSecondNs / rate);
}

// How many of this call's looks at a clock, with this one, have let time pass.
int64_t count_waits() {
  take_turn();
  const uint64_t count = ++process.clock_readings;
  return static_cast<int64_t>(count > kMostStillReadings ? count - kMostStillReadings : 0);
}

// The time that the process has worked for is that of its steps, and of its waits for this clock.
int64_t work_ns() {
  const int64_t waits = count_waits();
  if (!process.is_playing) return waits * kWaitNs;
  uint64_t& waited_ns = world_header().waited_work_ns;
  if (waits > 0 && process.may_change_world) waited_ns += kWaitNs;
  return game_time_ns() + static_cast<int64_t>(waited_ns) +
         (process.may_change_world ? 0 : waits * kWaitNs);
}

// Drawing, and the log of an older build, have no reading, and get the room's age in game time.
int64_t read_ns(int64_t ClockReading::* which) {
  ClockReading reading{};
  // Constructors find the time 0, in every process.
  if (process.is_constructing) return count_waits() * kWaitNs;
  const bool is_read = ask_loader(Request::kClock, nullptr, 0, &reading, sizeof reading) == 0;
  return (is_read ? reading.*which * kMicrosecondNs : game_time_ns()) + count_waits() * kWaitNs;
}

// It must not go back after a step that waited, or in a room that has taken a world over.
int64_t steady_ns() {
  const int64_t age = kSteadyStartNs + read_ns(&ClockReading::age_us);
  if (!process.may_change_world || process.is_constructing) return age;
  has_looked = true;
  WorldHeader& world = world_header();
  if (age + world.clock_lead_ns < world.clock_latest_ns)
    world.clock_lead_ns = world.clock_latest_ns - age;
  const uint64_t now = age + world.clock_lead_ns;
  // A restored engine that owns its memory may look where the room did not, as for a static. So
  // only a wait leaves a trace here.
  if (!owns_its_memory() || process.clock_readings > kMostStillReadings)
    world.clock_latest_ns = now;
  return static_cast<int64_t>(now);
}

int64_t ns_by(clockid_t clock) {
  if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE || clock == CLOCK_TAI)
    return read_ns(&ClockReading::unix_us);
  const bool counts_work = clock == CLOCK_PROCESS_CPUTIME_ID || clock == CLOCK_THREAD_CPUTIME_ID;
  return counts_work ? work_ns() : steady_ns();
}

}  // namespace

bool is_live_room() {
  ResultsStart start{ResultsStart::Source::kLog, 0};
  ask_loader(Request::kBeginResults, kResultsSubject, 0, &start, sizeof start);
  return start.source == ResultsStart::Source::kProcessor;
}

// A re-run goes by the log, and not by its own looks.
void keep_engines_time() {
  uint8_t room_has_looked = has_looked && is_live_room() ? 1 : 0;
  ask_loader(room_has_looked != 0 ? Request::kLogState : Request::kRecallState, kLookSubject, 0,
             &room_has_looked, sizeof room_has_looked);
  if (room_has_looked != 0) world_header().clock_latest_ns = steady_ns();
  has_looked = false;
}

TimeResults& time_results() {
  static TimeResults outside_world;
  take_turn();
  return allocates_in_world() ? world_header().times : outside_world;
}

extern "C" {

int __wrap_clock_gettime(clockid_t clock, timespec* out) {
  if (!has_rooms_clock()) return __real_clock_gettime(clock, out);
  const int64_t ns = drawn_once([&] { return ns_by(clock); }, StaticsDraw::kTime);
  *out = {ns / kSecondNs, ns % kSecondNs};
  return 0;
}

int __wrap_timespec_get(timespec* out, int base) {
  return __wrap_clock_gettime(CLOCK_REALTIME, out) == 0 ? base : 0;
}

int __wrap_gettimeofday(timeval* out, struct timezone* zone) {
  timespec now{};
  __wrap_clock_gettime(CLOCK_REALTIME, &now);
  if (out != nullptr) *out = {now.tv_sec, now.tv_nsec / kMicrosecondNs};
  if (zone != nullptr) *zone = {};
  return 0;
}

time_t __wrap_time(time_t* out) {
  timespec now{};
  __wrap_clock_gettime(CLOCK_REALTIME, &now);
  if (out != nullptr) *out = now.tv_sec;
  return now.tv_sec;
}

clock_t __wrap_clock() {
  timespec worked{};
  __wrap_clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &worked);
  return worked.tv_sec * CLOCKS_PER_SEC + worked.tv_nsec / (kSecondNs / CLOCKS_PER_SEC);
}

// Whether a signal cuts a sleep short is up to the machine, so in a game none does.
int __wrap_nanosleep(const timespec* time, timespec* left) {
  if (!must_be_reproducible()) return __real_nanosleep(time, left);
  if (process.may_change_world) write_shared_pages();
  const int64_t result = ask_loader(Request::kSleep, nullptr, 0, const_cast<timespec*>(time));
  if (process.may_change_world) read_shared_pages();
  return to_int(result);
}

int __wrap_usleep(unsigned us) {
  const timespec time{us * kMicrosecondNs / kSecondNs, us * kMicrosecondNs % kSecondNs};
  return __wrap_nanosleep(&time, nullptr);
}

unsigned __wrap_sleep(unsigned seconds) {
  timespec left{seconds, 0};
  return __wrap_nanosleep(&left, &left) == 0 ? 0 : left.tv_sec;
}

tm* __wrap_localtime_r(const time_t* time, tm* parts) {
  return has_rooms_clock() ? gmtime_r(time, parts) : __real_localtime_r(time, parts);
}

tm* __wrap_localtime(const time_t* time) { return __wrap_localtime_r(time, &time_results().parts); }

time_t __wrap_mktime(tm* parts) { return has_rooms_clock() ? timegm(parts) : __real_mktime(parts); }

// NOLINTBEGIN(bugprone-unsafe-functions): they stand in front of just those.
char* __wrap_asctime(const tm* parts) { return asctime_r(parts, time_results().text); }

char* __wrap_ctime_r(const time_t* time, char* text) {
  tm parts{};
  return __wrap_localtime_r(time, &parts) != nullptr ? asctime_r(&parts, text) : nullptr;
}

// NOLINTEND(bugprone-unsafe-functions)

char* __wrap_ctime(const time_t* time) {
  const tm* const parts = __wrap_localtime(time);
  return parts != nullptr ? __wrap_asctime(parts) : nullptr;
}

void __wrap_tzset() {
  if (!has_rooms_clock()) __real_tzset();
}

}  // extern "C"
}  // namespace tickrec::ingame
