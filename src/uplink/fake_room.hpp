#pragma once

#include <deque>
#include <map>
#include <set>

#include "format/build.hpp"
#include "link/room_feed.hpp"
#include "os/host.hpp"

namespace tickrec::uplink {

// A room for tests and simulations. It steps when it is told to, and keeps a ledger of all that it
// did. Its checkpoints are opaque objects: one shared by its map, one of its own, and one per step.
class FakeRoom : public link::RoomFeed {
 public:
  FakeRoom(os::Random& random, link::SessionStart start);

  // ---- What a test does ----

  enum class Fate : uint8_t { kLogged, kUnhashed, kLost, kUnfinished };
  void step(Fate fate = Fate::kLogged);
  MarkId press(Step step, uint32_t lead_steps = 0, std::string note = "");
  void set_phase(link::RoomState::Phase phase, int signal = 0);
  // Call it before starting an uplink: all that is unconfirmed or unanswered is offered again.
  void expect_new_uplink();
  static format::PackedBuild build();

  size_t action_bytes = 16;  // In each step.

  // ---- The ledger ----

  Step newest() const { return ledger_.back().step; }
  // Lost records too.
  const StepRecord& record(Step step) const { return ledger_.at(step - start_.first_step); }
  const std::map<MarkId, link::Answer>& answers() const { return answers_; }

  // ---- What its uplink sees ----

  const link::SessionStart& start() const override { return start_; }
  link::RoomState state() override { return state_; }
  link::RoomStats stats() const override { return {.steps = newest() - start_.first_step}; }
  std::vector<StepRecord> read_steps() override;
  std::optional<StepRecord> unfinished_step() override;
  void confirm(Step step) override;
  std::vector<link::Press> read_presses() override;
  // Asserts that a mark's answer never changes.
  void answer(const MarkId& mark, const link::Answer& answer) override;
  std::vector<Step> checkpoints() const override;
  void want_checkpoint() override { wants_checkpoint_ = true; }
  os::Task<format::Packed> pack(format::Piece::Kind kind, Step step,
                                std::optional<format::Piece> earlier, ReadObject read) override;
  std::string intake_address() const override { return intake_address_; }
  void set_intake_address(std::string_view address) override { intake_address_ = address; }
  std::optional<link::ClientKey> client_key(uint32_t /*client*/) const override { return {}; }

 private:
  void log(StepRecord record, Fate fate);

  os::Random& random_;
  link::SessionStart start_;
  link::RoomState state_;
  std::deque<StepRecord> ledger_;
  std::set<Step> unconfirmed_;
  Step read_from_;
  std::deque<Step> checkpoints_;
  bool wants_checkpoint_ = true;
  std::vector<link::Press> presses_;
  size_t presses_read_ = 0;
  std::map<MarkId, link::Answer> answers_;
  std::string intake_address_;
};

}  // namespace tickrec::uplink
