#pragma once

#include <map>
#include <memory>

#include "os/scope.hpp"
#include "schedule/scheduler.hpp"

namespace tickrec::schedule {

// What one job knows of the workers that might play for it. It notifies `changed` when it learns
// more. Each new connection costs both ends milliseconds, so it asks few, and ever more rarely.
class Scout {
 public:
  // The references must outlive it. An empty `digest` equals no other job's.
  Scout(Scheduler& scheduler, const WorkerChoice& choice, Urgency urgency, Bytes digest,
        os::Signal& changed);

  // Those that it has news of, with what this process has sent them since.
  std::vector<WorkerLoad> known(os::Duration newer_than = os::Duration::max()) const;
  void hear(WorkerLoad worker);
  void forget(const os::Address& worker);
  // A play there got no more of a core than this, whatever the worker says.
  void note_share(const os::Address& worker, double share);
  void rule_out(const os::Address& worker);
  bool has_ruled_any_out() const { return !ruled_out_.empty(); }

  // Probes all but `busy`, a few at a time, until some respond.
  void find_any(const std::set<os::Address>& busy);
  bool has_found_none() const { return has_found_none_; }
  // Others have filled that worker since its probe, and so probably the rest: it asks those again.
  void refresh(const os::Address& filled);
  bool is_refreshing() const { return is_refreshing_; }
  // Whom it would probe for so many free cores: none while it is too soon to ask again.
  std::vector<WorkerLoad> prospects(const std::set<os::Address>& busy, size_t wanted);
  void look_at(std::vector<WorkerLoad> prospects);

  // Counts a play against its worker, for as long as the result lives.
  std::shared_ptr<void> count(const os::Address& worker, os::Duration work);

 private:
  struct News {
    WorkerLoad load;
    os::Time asked;
    os::Time heard;
  };
  bool is_avoided(const WorkerLoad& worker) const;
  void read_list();
  std::vector<WorkerLoad> listed(const std::set<os::Address>& busy) const;
  void note(WorkerLoad worker, os::Time asked);
  os::Task<bool> probe(std::vector<WorkerLoad> workers);
  os::Task<> probe_until_some_respond(std::vector<WorkerLoad> workers);
  os::Task<> probe_again(std::vector<WorkerLoad> workers);
  os::Task<> probe_once(std::vector<WorkerLoad> workers);

  Scheduler& scheduler_;
  os::Host& host_;
  const WorkerChoice& choice_;
  const Urgency urgency_;
  const Bytes digest_;
  os::Signal& changed_;
  std::vector<WorkerLoad> list_;
  os::Time list_expires_ = os::Time::min();
  std::vector<News> news_;
  std::map<os::Address, os::Time> asked_;  // When each was last probed.
  std::map<os::Address, double> shares_;
  std::set<os::Address> ruled_out_;
  bool is_searching_ = false;
  bool is_refreshing_ = false;
  bool has_found_none_ = false;
  os::Time next_search_;
  os::Time next_look_;
  os::Duration pause_between_looks_;
  os::Scope probing_;
};

}  // namespace tickrec::schedule
