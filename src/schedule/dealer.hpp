#pragma once

#include <deque>

#include "schedule/hand.hpp"
#include "schedule/scout.hpp"

namespace tickrec::schedule {

// One Scheduler::deal(). At each piece of news it plans anew, and keeps rules 42 and 43:
// - A segment that no play can reach is dealt to the best worker, and waits in its line if need be.
// - Any other play is an offer, which takes only a core that no such play wants. So a full fleet
//   splits nothing. A person's offer may wait for that, so that a core which comes free has work.
// - A play is cut only for another that has its world, or that has begun if it has not.
// - A finished segment is played again only on the way to one at which no play can start.
class Dealer {
 public:
  // The references must outlive it.
  Dealer(os::Host& host, Scheduler& scheduler, const protocol::Query& query, Job job,
         WorkerChoice choice);

  os::Task<Dealt> run();

 private:
  enum class Dealing : uint8_t {
    kInLine,
    kIfFree,    // Or else its worker declines.
    kOnceFree,  // It waits for a core that nobody needs.
  };
  struct Seat {
    std::unique_ptr<Hand> hand;
    std::shared_ptr<void> counted;  // Against its worker, until its ending has been read.
    bool is_needed = false;         // No other play could reach its segments.
    bool is_a_hedge = false;
    bool stays = false;  // Its worker has what others lack, or cannot be steered.
    bool was_declined = false;
  };
  // A situation, and the seat of each of its runners.
  struct Table : Situation {
    std::vector<Seat*> seats;
    bool has_still_play = false;  // That is to be replaced.
  };

  void read_news(size_t play);
  void read_reply(size_t play, const protocol::Query::Reply& reply);
  void note_lost_start(size_t place);
  bool waits_too_long_for_its_start(const Seat& seat) const;
  void read_failure(const Hand& hand, const Error& error, bool is_from_worker);
  bool has_hope() const;

  double time_for_a_step() const;
  uint64_t steps_between(size_t first, size_t end) const;
  uint64_t steps_done() const;
  os::Duration work_of(size_t first, size_t end) const;
  double usual_hold_up() const;
  double usual_opening() const;
  bool is_to_be_replaced(const Hand& hand) const;
  Table table();
  std::set<os::Address> workers_where(const std::function<bool(const Hand&)>& is_so) const;

  // Nothing if some segment still has no play that can reach it.
  std::optional<Table> cover_all();
  bool cover(const Table& table, size_t uncovered);
  void improve(Table& now);
  void look_for_cores(Table& now, double finish, size_t room);
  bool is_awaited() const;
  bool waits_for_cores() const;
  double finish_of_a_segment(Core core) const;
  std::vector<WorkerLoad> best_cores(size_t most, bool may_wait) const;
  bool may_yet_help(const Table& table, const Plan& plan, size_t place) const;
  void steer(const Table& table, const Plan& plan);
  Seat& start(const WorkerLoad& worker, size_t first, size_t end, Dealing dealing);
  os::Task<> await_later_starts();
  os::Task<> withdraw_all();

  os::Host& host_;
  const protocol::Query& query_;
  const Job job_;
  const WorkerChoice choice_;
  const os::Time began_;
  os::Signal changed_;
  Course course_;
  Scout scout_;
  std::deque<Seat> seats_;
  std::vector<unsigned> failures_;  // Of workers, at each segment.
  os::Time last_response_;
  os::Time woke_ = os::Time::min();  // From a pause of its own.
  bool has_tried_all_ = false;
  std::optional<size_t> whole_play_;
  bool awaits_starts_ = false;
  bool has_lost_fragile_starts_ = false;  // Plays that have theirs go on.
  bool has_refreshed_ = false;
  bool is_refused_ = false;
  Error error_{Cause::kUnavailable, "no worker answered"};
  os::Scope tasks_;
};

}  // namespace tickrec::schedule
