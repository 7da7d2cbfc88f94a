// tickrec/room.h, on top of LiveRoom. No exception passes through here.
#include <fmt/ranges.h>

#include "base/process.hpp"
#include "sdk/capture/bytes_processed.hpp"
#include "sdk/room/live_room.hpp"

namespace {

using namespace tickrec;

thread_local std::string last_error;

bool succeeds(const auto& call) {
  try {
    call();
    return true;
  } catch (const std::exception& error) {
    last_error = error.what();
    return false;
  }
}

// The rest of `out` is zeroes already.
void copy_text(std::string_view text, std::span<char> out) {
  text.copy(out.data(), out.size() - 1);
}

tickrec_answer to_c(const shared_memory::Press& press, const shared_memory::Answer& answer) {
  tickrec_answer out{.client = press.client,
                     .number = press.number,
                     .step = press.step.number(),
                     .outcome = static_cast<tickrec_outcome>(answer.outcome),
                     .first_step = answer.steps.first.number(),
                     .last_step = answer.steps.last.number()};
  if (out.outcome != TICKREC_REFUSED) copy_text(press.mark.hex(), out.mark);
  copy_text(answer.reason, out.reason);
  copy_text(answer.text, out.text);
  copy_text(fmt::format("{}", fmt::join(answer.holders, ",")), out.holders);
  return out;
}

}  // namespace

const char* tickrec_room_error() { return last_error.c_str(); }

tickrec_room* tickrec_room_open(const tickrec_room_options* options) {
  tickrec_room* room = nullptr;
  succeeds([&] {
    fill_standard_descriptors();
    room = new tickrec_room(*options);
  });
  return room;
}

bool tickrec_room_finish(tickrec_room* room, uint32_t wait_ms) {
  return room->finish(std::chrono::milliseconds(wait_ms));
}

void tickrec_room_close(tickrec_room* room) {
  if (room == nullptr || room->is_inherited()) return;
  if (room->is_in_step()) {
    room->finish({});
  } else {
    delete room;
  }
}

const char* tickrec_room_session(const tickrec_room* room) { return room->session().c_str(); }

bool tickrec_room_add(tickrec_room* room, uint16_t kind, uint32_t client, uint32_t sequence,
                      const void* data, size_t size) {
  return succeeds(
      [&] { room->add({kind, client, sequence, {static_cast<const char*>(data), size}}); });
}

bool tickrec_room_step(tickrec_room* room) {
  return succeeds([&] { room->step(); });
}

bool tickrec_room_await_hash(tickrec_room* room, uint32_t wait_ms) {
  return room->recording() == nullptr ||
         room->recording()->await_hash(std::chrono::milliseconds(wait_ms));
}

uint64_t tickrec_room_step_number(const tickrec_room* room) { return room->step_number().number(); }

int64_t tickrec_room_replay_steps_left(const tickrec_room* room) {
  return room->replay() != nullptr ? static_cast<int64_t>(room->replay()->steps_left()) : -1;
}

const tickrec_room_message* tickrec_room_messages(const tickrec_room* room, size_t* count) {
  *count = room->messages().size();
  return room->messages().data();
}

bool tickrec_room_mark(tickrec_room* room, const tickrec_press* press) {
  return tickrec_room_mark_in_session(room, nullptr, press);
}

bool tickrec_room_mark_in_session(tickrec_room* room, const char* session,
                                  const tickrec_press* press) {
  return succeeds([&] { room->mark(*press, session != nullptr ? session : ""); });
}

bool tickrec_room_next_answer(tickrec_room* room, tickrec_answer* answer) {
  const auto answered = room->link() != nullptr ? room->link()->take_answer() : std::nullopt;
  if (answered) *answer = to_c(answered->first, answered->second);
  return answered.has_value();
}

int tickrec_room_answer_fd(const tickrec_room* room) {
  return room->link() != nullptr ? room->link()->answer_fd() : -1;
}

uint32_t tickrec_room_saving_percent(const tickrec_room* room) {
  return room->link() != nullptr ? room->link()->shared().saving_percent.load() : 0;
}

size_t tickrec_room_ticket(tickrec_room* room, uint32_t client, char ticket[TICKREC_TICKET_BYTES]) {
  Bytes encoded;
  succeeds([&] {
    const auto issued = room->link() != nullptr ? room->link()->ticket(client) : std::nullopt;
    if (issued) encoded = shared_memory::encode(*issued);
  });
  return encoded.copy(ticket, TICKREC_TICKET_BYTES);
}

const char* tickrec_room_obstacle(const tickrec_room* room) { return room->obstacle(); }

uint64_t tickrec_room_bytes_processed() { return capture::bytes_processed; }

void tickrec_room_read_stats(const tickrec_room* room, tickrec_room_stats* stats) {
  *stats = {};
  room::StepRecording* const recording = room->recording();
  if (recording == nullptr) return;
  const shared_memory::RoomStats read = recording->link().shared().counters.read();
  const room::StepRecording::Hurry& hurry = recording->hurry();
  const auto in_us = [](capture::Duration time) -> uint64_t {
    return time / std::chrono::microseconds(1);
  };
  *stats = {.steps = read.steps,
            .unhashed_steps = read.unhashed_steps,
            .unlogged_steps = read.unlogged_steps,
            .added_p50_us = read.added_p50_us,
            .added_p99_us = read.added_p99_us,
            .added_p999_us = read.added_p999_us,
            .added_max_us = read.added_max_us,
            .steps_over_2ms = read.steps_over_2ms,
            .tracks_writes = read.tracks_writes,
            .uplink_pid = recording->uplink_pid(),
            .uplink_restarts = read.uplink_restarts,
            .full_core_steps = hurry.full_core_steps,
            .hurried_steps = hurry.steps,
            .hurried_total_us = in_us(hurry.total),
            .hurried_max_us = in_us(hurry.most)};
}
