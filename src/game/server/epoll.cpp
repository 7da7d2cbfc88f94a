#include <sys/epoll.h>
#include <unistd.h>

#include <list>

#include "game/runtime/open_files.hpp"
#include "game/server/polling.hpp"
#include "game/server/signals.hpp"

namespace tickrec::ingame {
namespace {

class Epoll final : public Description {
 public:
  uint32_t events() const override {
    const auto is_ready = [](const Interest& interest) { return interest.ready() != 0; };
    return std::ranges::any_of(interests_, is_ready) ? POLLIN : 0;
  }

  int64_t due_ns() const override {
    int64_t first_ns = kNever;
    for_each_target([&](const Description& one) { first_ns = std::min(first_ns, one.due_ns()); });
    return first_ns;
  }

  uint64_t changes() const override {
    uint64_t all = Description::changes();
    for_each_target([&](const Description& one) { all += one.changes(); });
    return all;
  }

  int control(int operation, int descriptor, const SharedDescription& target,
              const epoll_event* wanted) {
    if (target.get() == this) return -EINVAL;
    interests_.remove_if([](const Interest& interest) { return interest.target.expired(); });
    auto found = std::ranges::find_if(interests_, [&](const Interest& interest) {
      return interest.descriptor == descriptor && interest.target.lock() == target;
    });
    if (operation != EPOLL_CTL_DEL && wanted == nullptr) return -EFAULT;
    if (operation == EPOLL_CTL_ADD) {
      if (found != interests_.end()) return -EEXIST;
      if (is_watched_by(*target)) return -ELOOP;
      found = interests_.emplace(found);
    } else if (operation != EPOLL_CTL_MOD && operation != EPOLL_CTL_DEL) {
      return -EINVAL;
    } else if (found == interests_.end()) {
      return -ENOENT;
    }
    if (operation == EPOLL_CTL_DEL) return interests_.erase(found), 0;
    *found = {target, descriptor, wanted->events | EPOLLERR | EPOLLHUP, wanted->data.u64};
    note_change();
    return 0;
  }

  // As in the kernel, those that are reported go to the back, so that all get their turn.
  Readiness take_ready(std::span<epoll_event> to) {
    std::list<Interest> reported;
    for (auto next = interests_.begin(); next != interests_.end() && reported.size() < to.size();) {
      const auto interest = next++;
      const uint32_t events = interest->ready();
      if (events == 0) continue;
      to[reported.size()] = {events, {.u64 = interest->data}};
      if ((interest->wanted & EPOLLET) != 0) interest->seen = interest->target.lock()->changes();
      if ((interest->wanted & EPOLLONESHOT) != 0) interest->wanted = 0;
      reported.splice(reported.end(), interests_, interest);
    }
    const int count = static_cast<int>(reported.size());
    interests_.splice(interests_.end(), reported);
    return {count, count > 0 ? kNever : due_ns()};
  }

 private:
  struct Interest {
    std::weak_ptr<Description> target;
    int descriptor = 0;
    uint32_t wanted = 0;
    uint64_t data = 0;
    uint64_t seen = UINT64_MAX;  // The target's changes() when an edge was last reported.

    uint32_t ready() const {
      const SharedDescription open = target.lock();
      return open && open->changes() != seen ? all_events_of(*open) & wanted : 0;
    }
  };

  template <typename Visit>
  void for_each_target(const Visit& visit) const {
    for (const Interest& interest : interests_) {
      if (const SharedDescription target = interest.target.lock()) visit(*target);
    }
  }

  bool is_watched_by(const Description& other) const {
    bool is_found = &other == this;
    if (const auto* const outer = dynamic_cast<const Epoll*>(&other); outer != nullptr && !is_found)
      outer->for_each_target([&](const Description& one) { is_found |= is_watched_by(one); });
    return is_found;
  }

  std::list<Interest> interests_;
};

int on_epoll(int descriptor, const auto& act) {
  const SharedDescription description = description_of(descriptor);
  auto* const epoll = dynamic_cast<Epoll*>(description.get());
  return to_int(epoll != nullptr ? act(*epoll) : description ? -EINVAL : -EBADF);
}

int wait_for(int descriptor, epoll_event* to, int room, int64_t timeout_ns) {
  return on_epoll(descriptor, [&](Epoll& epoll) {
    if (room <= 0) return -EINVAL;
    return await_readiness(timeout_ns, "epoll_wait",
                           [&] { return epoll.take_ready({to, to + room}); });
  });
}

}  // namespace

extern "C" {

int __wrap_epoll_create1(int flags) {
  if (!allocates_in_world()) return to_int(-EACCES);
  if ((flags & ~EPOLL_CLOEXEC) != 0) return to_int(-EINVAL);
  return to_int(add_descriptor(std::make_shared<Epoll>(), flags));
}

int __wrap_epoll_create(int size) { return size > 0 ? __wrap_epoll_create1(0) : to_int(-EINVAL); }

int __wrap_epoll_ctl(int descriptor, int operation, int watched, epoll_event* wanted) {
  return on_epoll(descriptor, [&](Epoll& epoll) {
    if (const SharedDescription target = description_of(watched))
      return epoll.control(operation, watched, target, wanted);
    const bool is_output = watched == STDOUT_FILENO || watched == STDERR_FILENO;
    return is_output || file_of(watched) != nullptr ? -EPERM : -EBADF;
  });
}

int __wrap_epoll_wait(int descriptor, epoll_event* to, int room, int timeout_ms) {
  return wait_for(descriptor, to, room, timeout_ns_of(timeout_ms));
}

int __wrap_epoll_pwait(int descriptor, epoll_event* to, int room, int timeout_ms,
                       const sigset_t* mask) {
  const MaskForWait masked(mask);
  return masked.result_of(wait_for(descriptor, to, room, timeout_ns_of(timeout_ms)));
}

int __wrap_epoll_pwait2(int descriptor, epoll_event* to, int room, const timespec* timeout,
                        const sigset_t* mask) {
  const MaskForWait masked(mask);
  return masked.result_of(
      wait_for(descriptor, to, room, timeout != nullptr ? duration_ns(*timeout) : kNever));
}

}  // extern "C"
}  // namespace tickrec::ingame
