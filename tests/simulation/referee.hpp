#pragma once

#include "protocol/inventory.pb.h"
#include "simulation/studio.hpp"

namespace tickrec::simulation {

// A mark that a tester was told is saved.
struct Promise {
  const FakeRoom* room;
  StepRange steps;
  enum class Release : uint8_t { kNever, kAsked, kAcknowledged } release = Release::kNever;
};

struct Verdict {
  std::vector<std::string> violations;
  std::map<std::string, uint64_t> reached;  // How often each situation arose.
  uint64_t fingerprint = 0;                 // Of every reply and its time.
};

// Watches every reply and every answer to a tester, and holds them against the rules of
// docs/guarantees.md.
class Referee {
 public:
  explicit Referee(Studio& studio);
  ~Referee() { studio_.universe.wires.on_reply = nullptr; }

  void on_answer(const FakeRoom& room, const link::Press& press, const link::Answer& answer);
  void on_released(const MarkId& mark);
  // Data on this machine was just destroyed, rolled back or damaged.
  void on_harm(const std::string& machine, bool silent);
  void check_budgets();
  // The machines on which `mark` would survive a power loss.
  std::set<std::string> durable_copies(const MarkId& mark) const;
  size_t zones_of(const std::set<std::string>& machines) const;

  template <typename... Args>
  void require(bool holds, fmt::format_string<Args...> text, Args&&... args) {
    if (!holds) violate(fmt::format(text, std::forward<Args>(args)...));
  }
  void reach(const std::string& situation) { ++verdict.reached[situation]; }

  std::map<MarkId, Promise> promises;
  Verdict verdict;

 private:
  void violate(const std::string& text);
  void on_reply(const sim::Wires::Request& request, const Bytes& reply);
  void on_keep(const os::Address& recorder, const protocol::Keep& keep,
               const protocol::Keep::Reply& reply);
  void on_spare_dropped(const MarkId& mark);
  // Machines whose copies may be gone without the system knowing yet.
  size_t recently_harmed() const;

  Studio& studio_;
  // For each mark and hold of a window, the machines that said "held" other than to a repair.
  std::map<MarkId, std::map<HoldId, std::set<std::string>>> confirmed_;
  std::map<std::string, os::Time> harmed_;
};

}  // namespace tickrec::simulation
