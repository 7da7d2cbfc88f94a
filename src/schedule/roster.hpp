#pragma once

#include <memory>
#include <vector>

#include "protocol/rpc.hpp"
#include "protocol/settings.hpp"
#include "schedule/expected_finish.hpp"

// How workers are found with no gateway (rule 24). Each tells one recorder of itself, and recorders
// swap what they have heard. So every recorder knows quick ones.
namespace tickrec::schedule {

// How many workers one message names.
constexpr size_t kPassedOn = 16;
constexpr size_t kUsuallyListed = 32;
constexpr size_t kMostListed = 256;
size_t how_many(const protocol::ListWorkers& request);

// Up to kMostListed workers that were up a moment ago, with the loads that they had then.
class Roster {
 public:
  static constexpr std::chrono::seconds kLongestSilence{20};

  explicit Roster(os::Host& host) : host_(host) {}

  void hear(const WorkerLoad& worker);
  void hear(const google::protobuf::RepeatedPtrField<WorkerLoad>& workers);
  // A recorder's part. The reply has only `others`.
  protocol::Enlist::Reply exchange(const protocol::Enlist& request);
  // As most_promising() chooses them.
  void name_some(size_t most, google::protobuf::RepeatedPtrField<WorkerLoad>& named);
  // The same for a caller that is about to probe them, but in a rush by chance alone. The few quick
  // ones are then taken, and every caller's probes would only keep them from their plays.
  protocol::ListWorkers::Reply list(const protocol::ListWorkers& request);
  size_t size() const { return workers_.size(); }

 private:
  // All are read for each piece of news, so this is small, and the rest lies elsewhere.
  struct Known {
    size_t hash;  // Of its address.
    os::Time measured;
    os::Duration finish;  // Of kUsualWork.
    std::unique_ptr<WorkerLoad> load;
  };

  void name(size_t most, bool prefers_quick, google::protobuf::RepeatedPtrField<WorkerLoad>& named);
  bool is_a_rush();

  os::Host& host_;
  std::vector<Known> workers_;
  // Callers of list(), which fade quickly and slowly.
  double callers_just_now_ = 0;
  double callers_lately_ = 0;
  os::Time last_called_;
};

// Asks a recorder, and then a gateway if that names none. It throws only kDenied. Those that
// the caller is `contacting` anyway are asked first, all at once.
os::Task<std::vector<WorkerLoad>> find_workers(os::Host& host, const protocol::Settings& settings,
                                               size_t most = kUsuallyListed,
                                               std::vector<os::Address> contacting = {});

}  // namespace tickrec::schedule
