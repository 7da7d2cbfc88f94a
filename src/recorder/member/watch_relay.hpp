#pragma once

#include <map>
#include <memory>

#include "ledger/client.hpp"
#include "os/allowance.hpp"
#include "os/scope.hpp"

namespace tickrec::recorder {

// Passes the watches of a few neighbours on to their keeper in one call, so that the keepers hear
// about as many calls in any large fleet (rule 37). It keeps nothing between calls, so a watch may
// come this way or directly at any time.
class WatchRelay {
 public:
  // `client` must outlive it.
  // While `is_paced`, it makes few calls a second, all to one keeper, however many watches come.
  WatchRelay(os::Host& host, const ledger::Client& client, std::function<bool()> is_paced);

  // The reply is empty if the keeper is silent, or unknown here. It throws if that refuses.
  os::Task<ledger::RelayWatch::Reply> answer(ledger::RelayWatch request, os::Time gives_up);

 private:
  struct Waiting {
    explicit Waiting(os::Loop& loop) : arrived(loop.now()), answered(loop) {}

    ledger::Watch watch;
    os::Time arrived;
    os::Time due;  // Its wait for news ends then.
    os::Time gives_up;
    std::optional<os::Outcome<ledger::Watch::Reply>> outcome;
    os::Signal answered;
  };
  using Batch = std::vector<std::shared_ptr<Waiting>>;

  const os::Address& follow(const os::Address& keeper);
  bool is_a_keeper(const os::Address& address) const;
  void queue(const os::Address& keeper, std::shared_ptr<Waiting> waiting);
  void flush();
  os::Task<> send(os::Address keeper, Batch batch);

  os::Host& host_;
  const ledger::Client& client_;
  const std::function<bool()> is_paced_;
  os::Allowance calls_;
  os::Address followed_;
  os::Time follows_until_;  // Each useful answer puts it off.
  os::Time next_tick_;      // All waits end together, so that the next watches come together.
  std::map<os::Address, Batch> unsent_;  // By their keepers.
  os::Time flush_due_ = os::kNever;
  os::Timer flush_timer_;
  os::Scope tasks_;
};

}  // namespace tickrec::recorder
