#pragma once

#include <functional>
#include <map>
#include <memory>
#include <utility>
#include <vector>

#include "base/ids.hpp"
#include "os/host.hpp"
#include "protocol/pacer.hpp"
#include "protocol/recorder.pb.h"
#include "protocol/remaking/keys_to_make.hpp"

namespace tickrec::protocol {

// Gives the content of a few objects: one entry for each id, in order, and empty for an object that
// is gone. It throws kUnavailable if it cannot tell.
using ObjectSource = std::function<os::Task<std::vector<Bytes>>(std::vector<ObjectId>)>;

// Is told what part of the bytes that a recorder lacked has reached it, from 0 to 1.
using OnProgress = std::function<void(double part)>;

struct Traffic;

// Takes pieces or a hold to one recorder, and then the objects that the recorder says it lacks.
// Deliveries that run side by side never send one object to one recorder twice. Nor do they send
// a large shortcut's objects twice at all, or any large upload's twice to one far site: those
// recorders are asked to copy among themselves (rule 44), and are sent only what that leaves.
class ObjectSender {
 public:
  // A room's `session_key` goes with every request.
  ObjectSender(os::Host& host, ObjectSource source, Bytes session_key = {})
      : host_(host),
        source_(std::move(source)),
        session_key_(std::move(session_key)),
        pacer_(host.loop) {}

  // Both return the recorder's last reply. What that still lists as missing is gone from the
  // source too. Objects that are already in the request go with the first message. A
  // request's `borrow` is passed on only while sending the rest would take long.
  os::Task<Store::Reply> deliver(os::Address to, Store request,
                                 Urgency urgency = Urgency::kAwaited);
  os::Task<Keep::Reply> deliver(os::Address to, Keep request, Urgency urgency = Urgency::kAwaited,
                                OnProgress on_progress = nullptr);

  // From now on, a recorder that can make keys of step 0 is asked to, if that costs less than
  // sending them (rule 44). They are sent all the same if it fails, or takes long.
  void let_keys_be_made(MakingCosts costs) { making_costs_ = costs; }
  bool would_have_made(const format::SessionInfo& session, uint64_t key_bytes) const {
    return !has_recipe_failed_ && making_costs_.favour_making(session, key_bytes);
  }
  // Has the recorder make such keys for `request` in its idle time, and sends none.
  os::Task<> prepare(os::Address to, Store request, os::Duration timeout);
  // Whether it has worked.
  os::Task<bool> remake(os::Address to, Remake request, os::Duration timeout);
  // Some recorder's machine has made another world, so no more are asked.
  bool has_recipe_failed() const { return has_recipe_failed_; }
  void note_failed_recipe();

  os::Host& host() const { return host_; }
  Pacer& pacer() { return pacer_; }
  // How many messages have brought a recorder objects of a stream or of a press that it lacked.
  uint64_t progress() const { return progress_; }

 private:
  class Making;
  template <typename Request>
  class Delivery;
  std::shared_ptr<Traffic> traffic_to(const os::Address& recorder);
  template <typename Request>
  os::Task<typename Request::Reply> converse(os::Address to, Request request, Urgency urgency,
                                             OnProgress on_progress);
  template <typename Request>
  os::Task<KeysToMake> keys_to_make(const Request& request, const typename Request::Reply& reply,
                                    bool replaces_a_holder);
  template <typename Request>
  os::Task<typename Request::Reply> send(os::Address to, Request& request, unsigned lane = 0);

  os::Host& host_;
  ObjectSource source_;
  Bytes session_key_;
  Pacer pacer_;
  MakingCosts making_costs_;
  bool has_recipe_failed_ = false;
  uint64_t progress_ = 0;
  std::map<os::Address, std::weak_ptr<Traffic>> traffic_;
};

// Whether a recorder answers in time. It also keeps the connection warm.
os::Task<bool> ping(os::Host& host, os::Address to, os::Duration timeout,
                    os::Lane lane = os::Lane::kUrgent);

}  // namespace tickrec::protocol
