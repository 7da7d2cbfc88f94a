#pragma once

#include "sdk/shared_memory/room_feed.hpp"

namespace tickrec::uplink {

// A room whose process is gone, as a sender finds it on the disk. Nobody waits for its answers.
class EndedRoom final : public shared_memory::RoomFeed {
 public:
  // By default, all that it had to say is in the spool, a crash's mark too.
  struct Remains {
    shared_memory::SessionStart start;
    shared_memory::RoomStats stats;
    shared_memory::RoomState ending{.phase = shared_memory::RoomState::Phase::kExited};
    std::vector<StepRecord> steps;
    std::vector<shared_memory::Press> presses;
    std::optional<format::Packed> first_base;
  };

  explicit EndedRoom(Remains remains) : remains_(std::move(remains)) {}

  const shared_memory::SessionStart& start() const override { return remains_.start; }
  shared_memory::RoomState state() override { return remains_.ending; }
  shared_memory::RoomStats stats() const override { return remains_.stats; }
  std::vector<StepRecord> read_steps() override { return std::exchange(remains_.steps, {}); }
  std::optional<StepRecord> unfinished_step() override { return {}; }
  void confirm(Step /*step*/) override {}
  std::vector<shared_memory::Press> read_presses() override {
    return std::exchange(remains_.presses, {});
  }
  void answer(const MarkId& /*mark*/, const shared_memory::Answer& /*answer*/) override {}
  bool hears_answers() const override { return false; }
  std::vector<Step> checkpoints() const override {
    return std::vector<Step>(remains_.first_base ? 1 : 0, start().first_step);
  }
  void confirm_base(Step /*step*/) override {}
  void want_checkpoint() override {}
  os::Task<format::Packed> pack(format::Piece::Kind /*kind*/, Step /*step*/,
                                std::optional<format::Piece> /*earlier*/,
                                ObjectStore /*store*/) override {
    if (!remains_.first_base) fail(Cause::kUnavailable, "the room's memory is gone");
    co_return *std::exchange(remains_.first_base, std::nullopt);
  }
  void hurry_base() override {}
  std::string intake_address() const override { return {}; }
  void set_intake_address(std::string_view /*address*/) override {}
  std::optional<shared_memory::ClientKey> client_key(uint32_t /*client*/) const override {
    return {};
  }

 private:
  Remains remains_;
};

}  // namespace tickrec::uplink
