#pragma once

#include <functional>
#include <map>
#include <memory>

#include "base/error.hpp"
#include "os/network.hpp"
#include "os/scope.hpp"
#include "os/timings.hpp"

namespace tickrec::os {

// What a server says of itself in every reply.
struct Condition {
  Duration lag{};        // Of its loop.
  uint8_t load = 0;      // In percent of what it will take on, if it has such a limit.
  bool stalled = false;  // It answers, but its work stands still, as on a dead disk.
};

// Best first.
enum class Health : uint8_t {
  kWell,    // Or not called lately.
  kBusy,    // It has just said so, or lags. That is an answer: wait, and do not replace it.
  kSilent,  // Its last call got no reply, or it is stalled.
};

// Rule 40: a machine doubts itself before its peers. This is the one judge of who is slow or
// silent. It sees every call of its process, and adds this process's lag and the peer's to each
// patience. What it says may cost time if it is wrong, but never a right answer.
//
// Each `least` is how long its caller would wait on an idle network.
class Detector {
 public:
  Detector(Loop& loop, const Network& network, const Timings& timings);
  ~Detector();

  Health health(const Address& peer) const;
  // Blank if it has not answered lately.
  Condition condition(const Address& peer) const;
  // How long to wait for a peer before another is asked too.
  Duration patience(const Address& peer, Duration least) const;
  // After how long a peer that is alive is slow at a job for which others took `others_took`. If it
  // is not `alone` in being late, overload is the likelier cause.
  Duration slow_after(const Address& peer, Duration least, Duration others_took,
                      bool alone = true) const;

  // Calls the peer, with this timeout. It must own what it uses.
  using Probe = std::function<Task<>(Duration)>;
  // Use protocol::until_silent().
  Task<> until_silent(Address address, Duration least, Probe probe);

  // One call, from its start. protocol::call() makes it.
  class Call;

 private:
  struct Peer;
  const Peer* find(const Address& address) const;
  std::shared_ptr<Peer> peer_at(const Address& address);
  Task<> run_probe(std::shared_ptr<Peer> peer, Probe probe);
  Duration time_for_probe(const Address& address, Duration least, Time watched_since) const;

  Loop& loop_;
  const Network& network_;
  const Timings& timings_;
  std::map<Address, std::shared_ptr<Peer>> peers_;
  Time next_sweep_;
  Time heard_anyone_at_ = Time::min();
  // The slowest probe that was answered in time to count, lately.
  Duration usual_probe_{};
  Time usual_probe_until_ = Time::min();
  Scope probes_;
};

class Detector::Call {
 public:
  Call(Detector& detector, const Address& to, Lane lane);

  // Whether it probably needs a new connection.
  bool is_first_contact() const { return is_first_contact_; }
  void note_answer(const Condition& condition);
  void note_refusal(bool busy);
  // Returns whether that is news: the peer was not silent already.
  bool note_no_reply(Time sent_at);

 private:
  void note_heard();

  Detector& detector_;
  const std::shared_ptr<Peer> peer_;
  Time& connected_until_;
  const bool is_first_contact_;
};

}  // namespace tickrec::os
