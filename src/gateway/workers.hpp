#pragma once

#include <map>

#include "gateway/index/index.hpp"
#include "os/host.hpp"
#include "protocol/attendance.pb.h"

namespace tickrec::gateway {

// The workers that are up. Recorders' reports name them. One calls a gateway itself only if it is
// older, or finds no recorder.
class Workers {
 public:
  Workers(os::Host& host, const Fleet& fleet)
      : clock_(host.loop), random_(host.random), fleet_(fleet), last_heard_(clock_.now()) {}

  // The reply names better recorders for them, and some other workers.
  void hear(const Recorder& from, const protocol::WorkerNews& news,
            protocol::WorkerNews::Reply& reply);
  // Returns how soon it should call again.
  os::Duration hear_directly(const protocol::WorkerState& state);
  // The recorder of its machine, or else any. Empty if none would take it.
  os::Address home_for(const protocol::WorkerLoad& worker) const;

  // With the loads that they last gave.
  std::vector<protocol::WorkerLoad> list() const;
  std::vector<os::Address> uncallable() const;
  // Names those that say they are in trouble.
  void warn(protocol::GetStatus::Reply& status) const;
  // The one that is likeliest to have verified this mark. Empty if none is up.
  os::Address verifier_of(BytesView mark) const;
  bool is_up(const os::Address& address) const;
  // Whether one is up, or may only be restarting.
  bool any_expected() const;
  // Whether any has lately had a job that someone waited for.
  bool are_people_waiting() const;
  // Whether such jobs fill the workers that have most of the spare cores (rule 43).
  bool are_full() const { return are_full_; }

 private:
  struct Worker {
    protocol::WorkerState state;
    os::Time measured = os::Time::min();
    // For as long as each recorder vouches for it. No id stands for its own calls.
    std::map<RecorderId, os::Time> up_until;
  };

  void note(const protocol::WorkerState& state, const RecorderId& by, os::Duration lasting);
  protocol::WorkerLoad load_of(const Worker& worker) const;
  void review();
  const Recorder* recorder_on(const std::string& machine) const;
  bool is_up(const Worker& worker) const;

  const os::Loop& clock_;
  os::Random& random_;
  const Fleet& fleet_;
  os::Time last_heard_;  // From any. Until one has been, when the gateway started.
  os::Time last_person_ = os::Time::min();
  std::map<os::Address, Worker> workers_;
  std::map<RecorderId, std::vector<os::Address>> named_;  // In each one's last report.
  std::map<std::string, RecorderId> by_machine_;
  std::vector<os::Address> promising_;
  size_t next_promising_ = 0;
  size_t direct_callers_ = 0;
  bool are_full_ = false;
  os::Time next_review_;
};

}  // namespace tickrec::gateway
