#pragma once

#include "protocol/attendance.pb.h"
#include "recorder/directory/overlay.hpp"
#include "schedule/roster.hpp"

namespace tickrec::recorder {

// The workers that talk to this recorder, and what it has heard of the others.
//
// Its reports carry its own workers to the gateways. It also swaps news with one link at a time, so
// any recorder can name quick workers with no gateway (rules 24 and 37).
class Attendance {
 public:
  // `on_news` is called when a worker comes or goes, or its trouble changes.
  Attendance(os::Host& host, const Roster& ring, Overlay& overlay, std::function<void()> on_news);

  // The reply says where the worker belongs, and when to call again.
  protocol::Attend::Reply answer(const protocol::Attend& request);
  os::Task<protocol::CheckWorker::Reply> answer(protocol::CheckWorker request);
  schedule::Roster& roster() { return roster_; }
  std::vector<protocol::WorkerLoad> on_this_machine() const;

  void tell(protocol::WorkerNews& news) const;
  void hear(const protocol::WorkerNews::Reply& reply);

 private:
  struct Attendee {
    protocol::WorkerState state;
    os::Time heard;
    os::Address home;  // As a gateway last said.
    os::Time check_due;
    unsigned failed_checks = 0;  // In a row.
  };

  os::Address better_for(const protocol::Attend& request);
  std::vector<os::Address> sound_links();
  os::Duration heartbeat() const;
  os::Task<> keep_watch();
  os::Task<> swap_news(os::Address with);
  os::Task<> check(os::Address worker);

  os::Host& host_;
  const Roster& ring_;
  Overlay& overlay_;
  const std::function<void()> on_news_;
  schedule::Roster roster_;
  std::map<os::Address, Attendee> attendees_;
  os::Scope tasks_;
};

}  // namespace tickrec::recorder
