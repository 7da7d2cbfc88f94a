// The C++ interface to a recorded room. tickrec/room.h states each call's contract.
//
//   tickrec::Room room({.game = "ashfall.so", .seed = 7, .room_name = "eu-3"});
//   room.add(kind, client, sequence, bytes);
//   for (const auto& message : room.step()) send(message.client, message.data);
#pragma once

#include <tickrec/room.h>

#include <chrono>
#include <functional>
#include <memory>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

namespace tickrec {

class RoomError : public std::runtime_error {
 public:
  RoomError() : std::runtime_error(tickrec_room_error()) {}
};

// Every call that can fail throws RoomError.
class Room {
 public:
  struct Options {
    std::string game;
    uint64_t seed = 0;
    std::string config;
    std::string room_name;
    std::string map_name;
    uint32_t steps_per_second = 0;

    tickrec_recording recording = TICKREC_RECORD;
    std::string settings;
    std::string folder;
    std::string program;
    bool unpaced = false;
    uint32_t checkpoint_steps = 0;

    std::string world_file;
    std::string parent_session;
    uint64_t parent_step = 0;

    std::function<void(uint64_t step, std::optional<uint64_t> hash)> on_hash;
  };

  struct Message {
    uint32_t client;
    std::string_view data;
  };

  struct Press {
    uint32_t client = 0;
    uint64_t number = 0;
    uint64_t step = 0;
    uint32_t lead_steps = 0;
    std::string note;
    std::string tester;
    std::vector<std::string> tags;
    std::string session;  // The one that the tester was looking at. Another room's is refused.
  };

  using Answer = tickrec_answer;
  using Stats = tickrec_room_stats;

  explicit Room(Options options) : options_(std::move(options)), room_(check(open())) {}
  Room(const Room&) = delete;
  Room& operator=(const Room&) = delete;

  std::string session() const { return tickrec_room_session(get()); }
  uint64_t step_number() const { return tickrec_room_step_number(get()); }
  // Nothing, unless the room is replaying a recording.
  std::optional<uint64_t> replay_steps_left() const {
    const int64_t left = tickrec_room_replay_steps_left(get());
    return left >= 0 ? std::optional<uint64_t>(left) : std::nullopt;
  }

  void add(uint16_t kind, uint32_t client, uint32_t sequence, std::string_view data) {
    check(tickrec_room_add(get(), kind, client, sequence, data.data(), data.size()));
  }

  // Returns what the game sent, which is valid until the next step.
  const std::vector<Message>& step() {
    check(tickrec_room_step(get()));
    size_t count = 0;
    const tickrec_room_message* sent = tickrec_room_messages(get(), &count);
    messages_.clear();
    for (size_t i = 0; i < count; ++i) {
      messages_.push_back({sent[i].client, {static_cast<const char*>(sent[i].data), sent[i].size}});
    }
    return messages_;
  }

  bool await_hash(std::chrono::milliseconds wait) {
    return tickrec_room_await_hash(get(), static_cast<uint32_t>(wait.count()));
  }

  void mark(const Press& press) {
    std::vector<const char*> tags;
    tags.reserve(press.tags.size());
    for (const std::string& tag : press.tags) tags.push_back(tag.c_str());
    const tickrec_press plain{press.client,     press.number,       press.step,
                              press.lead_steps, press.note.c_str(), press.tester.c_str(),
                              tags.data(),      tags.size()};
    check(tickrec_room_mark_in_session(get(), press.session.c_str(), &plain));
  }

  std::optional<Answer> next_answer() {
    Answer answer;
    return tickrec_room_next_answer(get(), &answer) ? std::optional(answer) : std::nullopt;
  }
  const char* obstacle() const { return tickrec_room_obstacle(get()); }
  int answer_fd() const { return tickrec_room_answer_fd(get()); }
  uint32_t saving_percent() const { return tickrec_room_saving_percent(get()); }

  // Empty if the uplink takes no uploads.
  std::string ticket(uint32_t client) {
    char ticket[TICKREC_TICKET_BYTES];
    return {ticket, tickrec_room_ticket(get(), client, ticket)};
  }

  Stats stats() const {
    Stats stats;
    tickrec_room_read_stats(get(), &stats);
    return stats;
  }

  bool finish(std::chrono::milliseconds wait = std::chrono::seconds(10)) {
    return tickrec_room_finish(get(), static_cast<uint32_t>(wait.count()));
  }

  tickrec_room* get() const { return room_.get(); }

 private:
  struct Close {
    void operator()(tickrec_room* room) const { tickrec_room_close(room); }
  };

  template <typename Result>
  static Result check(Result result) {
    if (!result) throw RoomError();
    return result;
  }

  static void forward_hash(void* context, uint64_t step, const uint64_t* hash) {
    const auto& on_hash = static_cast<Options*>(context)->on_hash;
    if (on_hash) on_hash(step, hash ? std::optional(*hash) : std::nullopt);
  }

  tickrec_room* open() {
    const tickrec_room_options plain{.game = options_.game.c_str(),
                                     .seed = options_.seed,
                                     .config = options_.config.data(),
                                     .config_size = options_.config.size(),
                                     .room_name = options_.room_name.c_str(),
                                     .map_name = options_.map_name.c_str(),
                                     .steps_per_second = options_.steps_per_second,
                                     .recording = options_.recording,
                                     .settings = options_.settings.c_str(),
                                     .folder = options_.folder.c_str(),
                                     .program = options_.program.c_str(),
                                     .unpaced = options_.unpaced,
                                     .checkpoint_steps = options_.checkpoint_steps,
                                     .world_file = options_.world_file.c_str(),
                                     .parent_session = options_.parent_session.c_str(),
                                     .parent_step = options_.parent_step,
                                     .on_hash = forward_hash,
                                     .context = &options_};
    return tickrec_room_open(&plain);
  }

  Options options_;
  std::unique_ptr<tickrec_room, Close> room_;
  std::vector<Message> messages_;
};

}  // namespace tickrec
