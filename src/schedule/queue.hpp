#pragma once

#include <functional>
#include <list>

#include "os/signal.hpp"
#include "protocol/worker.pb.h"
#include "schedule/expected_finish.hpp"

namespace tickrec::schedule {

using Urgency = protocol::Query::Urgency;

// One worker's jobs (rules 34 and 43).
// - A job waits only for those that are at least as urgent, so a person never waits for a batch's
//   slot. Whoever runs the jobs must give the less urgent ones less priority.
// - Among equally urgent ones, tokens take turns, and each token's oldest job goes first.
// - A person's short job does not wait for long ones.
// - A job may ask for a core of its own. If it is an offer, it counts as kLongJob younger, so that
//   jobs which nobody else would play go first.
class Queue {
  struct Entry;

 public:
  static constexpr size_t kMostWaiting = 64;  // Of each urgency, for one token.
  static constexpr size_t kMostWaitingInAll = 4 * kMostWaiting;
  // A job is long if it needs more processor time than this, or has run longer.
  static constexpr os::Duration kLongJob = std::chrono::seconds(8);

  struct Terms {
    Urgency urgency;
    os::Duration work;  // About how much processor time it needs.
    std::string token;
    os::Duration age{};
    double cores = 0;  // If not 0, it waits until one of so many is its own.
    bool is_an_offer = false;
    std::function<bool()> uses_core;  // Lately, once it runs. Null means that it does.
  };

  // A job's place in the line, and then its slot.
  class Place {
   public:
    // Throws kUnavailable if too many are waiting.
    Place(Queue& queue, Terms terms);
    Place(const Place&) = delete;
    ~Place();

    os::Task<> await_turn();
    bool must_wait() const;
    void set_work(os::Duration work);
    // Its caller seems to have gone. It then does not start, and holds up nobody as urgent.
    void set_forsaken(bool is_forsaken);
    // The jobs that go before it, or share its cores.
    WorkerLoad rivals(double spare_cores) const;

   private:
    Queue& queue_;
    std::list<Entry>::iterator entry_;
  };

  Queue(os::Loop& loop, unsigned slots) : loop_(loop), slots_(slots), changed_(loop) {}

  // Runs `job` in its turn. Throws as Place does.
  os::Task<> pass(os::Task<> job, Urgency urgency, os::Duration work);

  unsigned slots() const { return slots_; }
  unsigned running() const;
  // What a new job would meet, if other programs leave so many cores.
  WorkerLoad load_for(Urgency urgency, double spare_cores) const;

 private:
  struct Entry {
    Terms terms;
    os::Time since;
    std::optional<os::Time> started;
    uint64_t token_served = 0;  // The number of its token's latest start.
    bool is_forsaken = false;
    size_t round = 0;  // How many of its token's jobs wait before it.
  };
  void arrange();
  bool is_long(const Entry& entry) const;
  os::Duration work_left(const Entry& entry, double spare_cores) const;
  bool has_own_core(const Entry& entry, const std::vector<const Entry*>& ahead) const;
  bool has_slot(const Entry& entry, const std::vector<const Entry*>& ahead) const;
  bool may_start(const Entry& entry) const;
  WorkerLoad load_of(const std::function<bool(const Entry&)>& counts, double spare_cores) const;

  os::Loop& loop_;
  const unsigned slots_;
  std::list<Entry> entries_;  // In the order in which they have their turns.
  uint64_t starts_ = 0;
  os::Signal changed_;
};

}  // namespace tickrec::schedule
