#pragma once

#include <map>
#include <set>

#include "os/scope.hpp"
#include "protocol/object_sender.hpp"
#include "uplink/first_base.hpp"
#include "uplink/history.hpp"
#include "uplink/live_session.hpp"
#include "uplink/recorder_pool.hpp"

namespace tickrec::uplink {

// Keeps one recorder supplied with the resident build, bases, log and reports, and never gives up.
class Stream {
 public:
  // `changed` is notified whenever what the accessors say may have changed. A
  // `replacement` joins other recorders that have the history, and may fetch it from them.
  Stream(LiveSession& session, History& history, protocol::ObjectSender& object_sender,
         RecorderInfo recorder, bool replacement, os::Signal& changed);

  const RecorderInfo& recorder() const { return recorder_; }
  // Until the recorder has answered, its address may be all that is known.
  const std::string& machine() const {
    return recorder_.machine().empty() ? recorder_.address() : recorder_.machine();
  }

  // What the recorder took may be unsynced, so it counts only until the recorder fails, restarts
  // or evicts the session.
  bool has_taken(const Entry& entry) const { return taken_.contains(entry.number); }
  // A base that it passed over is out of the stream's way, but is no copy.
  bool has_stored(const Entry& entry) const {
    return has_taken(entry) && !passed_over_.contains(entry.number);
  }
  // It has said that a power cut would leave it the entry. Only then may the uplink's copy go.
  bool has_synced(const Entry& entry) const {
    return has_stored(entry) && !unsynced_.contains(entry.number);
  }
  // It had everything a moment ago, and is in no trouble.
  bool current() const { return caught_up_ && !troubled(); }
  // It has everything now. If the session is over, it knows that, and has synced everything.
  bool drained() const;
  // It failed or was slow, and has not caught up since. Or it is being left.
  bool troubled() const { return troubled_ || session_.now() < left_until_; }
  bool was_answered() const { return boot_ != 0; }
  bool failing() const { return failing_; }
  bool found_no_room() const { return failing_ && found_no_room_; }  // At its last try.
  // Why it is failing, unless that is for want of an answer in time.
  const std::optional<Error>& refusal() const { return refusal_; }
  // Its recorder has no room for all its rooms' checkpoints.
  bool tight() const { return tight_; }
  // As protocol::Store::Reply::crowd.
  uint32_t crowd() const { return crowd_; }
  // As its recorder last said.
  const protocol::DiskSpeed& disk() const { return disk_; }
  void note_disk(const protocol::DiskSpeed& disk) { disk_ = disk; }
  os::Time sent_at() const { return sent_at_; }  // Never, if no delivery is in progress.
  // When the delivery in progress should be done. `tolerance` multiplies the time allowed.
  os::Time due(int tolerance) const;

  void suspect();
  // It counts as troubled until then, however well it keeps up.
  void leave_until(os::Time time);
  // Takes note of a Store of `entries` that someone else made to this recorder.
  void note_stored(const protocol::Store::Reply& reply, const std::vector<uint64_t>& entries);

 private:
  struct Batch {
    protocol::Store request;
    std::vector<uint64_t> entries;
    std::vector<uint64_t> to_sync;
    uint64_t bytes = 0;
    bool complete = false;  // Nothing was left for the next batch.
  };

  os::Task<> run();
  Batch next_batch();
  void note_passed_over(const protocol::Store::Reply& reply, const std::vector<uint64_t>& entries);
  void ask_for_sync(Batch& batch) const;
  void note_synced(const protocol::Store::Reply& reply, const std::vector<uint64_t>& entries,
                   os::Time asked_at);
  void forget_taken();
  void offer_bases_if_due(bool lacks_base);
  bool lacks(const Entry& entry) const;
  bool is_idle() const;
  os::Task<> back_off(std::string problem);

  LiveSession& session_;
  History& history_;
  protocol::ObjectSender& object_sender_;
  RecorderInfo recorder_;
  bool replacement_;  // Until it has first caught up.
  os::Signal& changed_;
  FirstBase first_base_;
  std::set<uint64_t> taken_;
  std::set<uint64_t> passed_over_;
  std::map<uint64_t, os::Time> unsynced_;  // Of those, with when each was taken.
  uint64_t boot_ = 0;
  bool caught_up_ = false;
  bool troubled_ = false;
  bool told_end_ = false;
  bool told_recipe_works_ = false;
  bool has_been_full_ = false;
  bool failing_ = false;
  bool found_no_room_ = false;
  std::optional<Error> refusal_;
  bool tight_ = false;
  uint32_t crowd_ = 0;
  protocol::DiskSpeed disk_;
  os::Time left_until_ = os::Time::min();
  os::Time offer_bases_at_ = os::kNever;  // Again, to a recorder that lacks some.
  // Soon at first, since most failures are one broken connection. A recorder that is back is found
  // within about a second.
  protocol::Backoff backoff_{std::chrono::milliseconds(75), std::chrono::milliseconds(1200)};
  os::Time sent_at_ = os::kNever;  // Of the delivery in progress.
  uint64_t sent_bytes_ = 0;
  os::Scope task_;
};

}  // namespace tickrec::uplink
