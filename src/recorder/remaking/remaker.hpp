#pragma once

#include <array>
#include <deque>
#include <functional>
#include <list>
#include <set>

#include "base/step_record.hpp"
#include "os/scope.hpp"
#include "protocol/access.hpp"
#include "recorder/remaking/local_worker.hpp"
#include "recorder/remaking/room_lives.hpp"
#include "recorder/store/store.hpp"

namespace tickrec::recorder {

// Has step 0 made on this machine, so that a room need not send it.
//
// Rules 8 and 44: nothing that the worker gives is trusted. A key is stored only if its SHA-256 is
// one that the room has named, or if this recorder has itself hashed the whole world and found the
// recipe's hash. From then on it is an object like any other, and no hold ever rests on a recipe.
//
// A recipe counts as history only once it has worked. One that its room has left untried is tried
// here, and dropped if it fails. One that has worked is never dropped for a failure, since the
// fault may be this machine's.
class Remaker {
 public:
  // For how long work that nobody waits for should pause now.
  using Pause = std::function<os::Duration()>;

  // `self` must outlive it.
  Remaker(os::Host& host, Store& store, const protocol::RecorderInfo& self, Pause pause);

  LocalWorker& worker() { return worker_; }
  // Before it is stored.
  void note_stream(const protocol::Store& request);
  bool are_rooms_short() const { return lives_.are_short(); }

  os::Task<protocol::Remake::Reply> answer(protocol::Caller caller, protocol::Remake request);
  // How long the worker may be at work for a press after the answer to this.
  static os::Duration time_to_get_ready(const protocol::Remake& request);
  // If `steps` can be reached only from the session's recipe, it puts a first base in its place, or
  // drops a recipe that proves wrong. Throws kUnavailable if it can do neither just now (rule 15).
  os::Task<> make_first_base(SessionId session, StepRange steps);

  uint64_t made_bytes() const { return made_bytes_; }

 private:
  using Urgency = protocol::MakeChunks::Urgency;
  class Turn;
  struct Job {
    format::SessionInfo session;
    Urgency urgency;
    os::Time deadline;
    bool differs = false;
  };

  os::Task<protocol::Remake::Reply> answer_trial(protocol::Remake request, Urgency urgency,
                                                 os::Time deadline);
  protocol::MakeChunks order(const Job& job) const;
  os::Task<> give_way(const Job& job);
  os::Task<> finish(protocol::MakeChunks last);
  void note_difference(Job& job, std::string_view why);
  os::Task<> make_keys(Job& job, std::deque<protocol::Remake::Key> keys);
  os::Task<> make_some_keys(Job& job, std::deque<protocol::Remake::Key>& keys);
  bool is_lacked(const protocol::Remake::Key& key) const;
  os::Task<StateHash> hash_in_recipe(SessionId session);
  os::Task<> try_recipe(Job& job);
  void note_failed_recipe(const SessionId& id);
  os::Task<> try_abandoned_recipes();
  os::Task<> try_abandoned_recipe(format::SessionInfo session);
  os::Task<> make_whole_base(format::SessionInfo session);
  os::Task<> make_base_for_readers(format::SessionInfo session);

  os::Host& host_;
  Store& store_;
  const Pause pause_;
  LocalWorker worker_;
  RoomLives lives_;
  // For each urgency, in order of arrival. The first few run.
  std::array<std::list<const Turn*>, protocol::MakeChunks::Urgency_ARRAYSIZE> lines_;
  std::deque<Bytes> proven_builds_;  // The latest.
  std::set<SessionId> making_bases_;
  std::set<SessionId> untried_;  // Every session with an untried recipe, and some others.
  os::Signal untried_came_;
  uint64_t made_bytes_ = 0;
  os::Signal changed_;
  os::Scope tasks_;
};

}  // namespace tickrec::recorder
