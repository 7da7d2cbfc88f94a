#pragma once

#include "http/site.hpp"
#include "worker/core/core.hpp"
#include "worker/prover.hpp"
#include "worker/spare_cores.hpp"
#include "worker/views.hpp"
#include "worker/world_maker.hpp"

namespace tickrec::worker {

// Runs re-runs for commands and the web page, and verifies marks. It keeps nothing but a cache. It
// starts in its constructor and stops when destroyed.
class Worker : Player {
 public:
  // `slots` is how many re-runs it runs at once.
  Worker(os::RealHost& real, const protocol::Settings& settings, unsigned slots);

  const os::Address& address() const { return core_.address(); }

 private:
  os::Task<protocol::Query::Reply> play(const protocol::Query& query,
                                        schedule::Play& play) override;
  os::Task<protocol::Verify::Reply> verify(const protocol::Verify& order) override {
    return prover_.verify(order);
  }
  double spare_cores() const override { return spare_cores_.count(); }
  double spare_cores_now() override { return spare_cores_.count_now(); }
  void describe(protocol::WorkerLoad& load) const override;
  std::string why_stuck() const override;
  std::string trouble() const override { return jobs_.trouble(); }

  os::Task<> keep_measuring();
  void set_priority();
  void measure(http::Metrics& metrics) const;

  os::Host& host_;
  protocol::Gatekeeper gatekeeper_;
  protocol::Gateways gateways_;
  Views views_;
  SpareCores spare_cores_;
  Jobs jobs_;
  Prover prover_;
  WorldMaker world_maker_;
  int niceness_ = 0;  // Of its session, once it has set that.
  Core core_;
  std::optional<http::Site> site_;
  os::Scope tasks_;
};

}  // namespace tickrec::worker
