#pragma once

#include <memory>

#include "os/scope.hpp"
#include "schedule/plan.hpp"
#include "schedule/scheduler.hpp"

namespace tickrec::schedule {

// A worker counts the plays that are ahead at their full length, but most are then cut.
constexpr double kPartOfWaitExpected = 0.7;

// One play, as its caller sees it: the calls to its worker, and how soon it should get on.
class Hand {
 public:
  struct Terms {
    WorkerLoad worker;
    size_t first = 0;
    size_t end = 0;    // It is cut before this segment.
    size_t limit = 0;  // It cannot go on into this one.
    os::Duration work{};
    bool is_an_offer = false;
    bool waits_for_a_core = false;
    os::Duration age{};  // Of the job.
    Bytes play;          // In place of the query's, unless it is empty.
  };

  // It starts at once, and notifies `changed` of all news. The references must outlive it.
  Hand(os::Host& host, const protocol::Query& query, Terms terms, os::Time deadline,
       os::Signal& changed);

  const WorkerLoad& worker() const { return terms_.worker; }
  size_t first() const { return terms_.first; }
  size_t next() const { return terms_.first + finished_; }
  size_t end() const { return terms_.end; }
  size_t limit() const { return terms_.limit; }
  // Until it says otherwise, it is taken to be opening, or waiting if its worker was busy.
  protocol::Progress::State state() const { return progress_.state(); }
  bool has_reported() const { return has_reported_; }
  // Whether it has segments left, and has not answered.
  bool is_wanted() const { return !ending_ && next() < end(); }
  os::Duration silence() const { return host_.loop.now() - heard_; }
  bool is_lost() const;
  double share() const { return speed_; }  // Of a core, lately.
  // Whether it has mostly waited for a core of late, and not for its holders, as another would too.
  bool is_starved() const { return is_starved_; }
  // Whether it has neither had a core nor wanted one for some seconds.
  bool stands_still() const;

  // Moves its end. At or before next(), that withdraws it. `work` is that of all the play.
  void steer(size_t end, os::Duration work);
  // Whether that has yet to be sent.
  bool has_orders_unsent() const { return !ending_ && sent_revision_ != revision_; }
  // Those that it has finished since the last call. They end before next().
  std::vector<protocol::PlayedSegment> take_segments() { return std::exchange(segments_, {}); }

  struct Ending {
    os::Outcome<protocol::Query::Reply> reply;
    bool is_from_worker = true;  // If not, the call itself failed.
  };
  std::optional<Ending>& ending() { return ending_; }
  const std::optional<Ending>& ending() const { return ending_; }

  const Bytes& news() const { return progress_.news(); }
  uint64_t steps() const { return progress_.steps(); }
  // These are in seconds of processor time: of all, and of its steps alone.
  double cpu() const;
  double cpu_of_steps() const;
  // For how long its opening has waited for something other than a core.
  double held_up() const { return held_up_; }
  // What opening has taken or seems to take, if `estimate` was expected.
  double opening(double estimate) const;
  // `opening` is from that, `steps_before` are those of its finished segments, and `step` is the
  // job's time for one. `usual_hold_up` is that of its other plays.
  Runner as_runner(double opening, const Leg& next, uint64_t steps_before, double step,
                   double usual_hold_up) const;
  Played record() const;

 private:
  os::Duration ping_wait() const;
  os::Task<> ask(const protocol::Query& query, os::Time deadline);
  os::Task<> keep_following();
  void note(protocol::Progress progress);

  os::Host& host_;
  Terms terms_;
  os::Signal& changed_;
  const bool is_a_persons_;
  const uint64_t id_;
  const os::Time sent_;
  os::Time heard_;
  os::Time reported_;
  bool has_reported_ = false;
  protocol::Progress progress_;  // Without its segments.
  double speed_;                 // Its share of a core, lately.
  bool is_starved_ = false;
  double held_up_ = 0;
  double still_for_ = 0;  // In seconds: it has neither had a core nor wanted one.
  size_t finished_ = 0;
  std::vector<protocol::PlayedSegment> segments_;
  uint32_t revision_ = 0;
  uint32_t sent_revision_ = 0;
  std::optional<Ending> ending_;
  os::Scope following_;
  os::Scope asking_;
};

// Whether it is worth sending to a second worker before the first has failed.
bool is_cheap_to_send(const protocol::Query& query);

}  // namespace tickrec::schedule
