// Compares ways to get from a mark's id to its holds, among 1,000 production recorders in simulated
// time. A new process's first call on each connection takes 35 ms more, as on small machines.
// Processors are not simulated, so read the times together with the calls.
#include <algorithm>

#include "base/log.hpp"
#include "gateway/fake_inventories.hpp"
#include "protocol/mark_lookup.hpp"
#include "simulation/studio.hpp"

namespace tickrec {
namespace {

using namespace std::chrono_literals;
using protocol::Findings;

constexpr unsigned kRecorders = 1000;
constexpr size_t kMarks = 300;
constexpr size_t kSeeds = 32;
constexpr size_t kCrashed = 20;
constexpr auto kFirstCall = 35ms;

enum class Way : uint8_t { kGateway, kHoldersNamed, kEverybody, kRegistrars };
constexpr std::array kWays{std::pair(Way::kGateway, "a gateway"),
                           std::pair(Way::kHoldersNamed, "holders named in the answer"),
                           std::pair(Way::kEverybody, "everybody, every time"),
                           std::pair(Way::kRegistrars, "registrars")};

// The network of a process that has just started.
class ColdNetwork : public os::Network {
 public:
  explicit ColdNetwork(os::Host& host) : host_(host) {}

  os::Task<Bytes> call(os::Address to, Bytes request, os::Duration timeout,
                       os::Lane lane) override {
    const os::Time open =
        open_at_.try_emplace({to, lane}, host_.loop.now() + kFirstCall).first->second;
    co_await os::sleep_until(host_.loop, open);
    co_return co_await host_.network.call(to, std::move(request), timeout, lane);
  }
  std::unique_ptr<os::Listener> listen(const os::Address& address, os::Service& service) override {
    return host_.network.listen(address, service);
  }

 private:
  os::Host& host_;
  std::map<std::pair<os::Address, os::Lane>, os::Time> open_at_;
};

class Bench {
 public:
  Bench() {
    for (const auto& [address, options] : studio_.recorder_options) addresses_.push_back(address);
    std::ranges::shuffle(addresses_, universe_.random());
    universe_.run_for(1min);
    universe_.wires.on_reply = [this](const sim::Wires::Request& call, const Bytes&) {
      const BytesView name = protocol::detail::open_request(call.payload).name;
      announcements_ += name.ends_with(".Announce") ? 1 : 0;
      const bool is_upkeep = name.ends_with(".Announce") || name.ends_with(".Gossip") ||
                             name.ends_with(".Inventory") || name.ends_with(".Relay") ||
                             name.ends_with(".Bundle") || name.ends_with(".FindDelegates") ||
                             name.ends_with(".ListRevocations");
      calls_ += is_upkeep ? 0 : 1;
    };
  }

  void run() {
    fmt::print("{:<32}{:<30}{:>7}{:>10}{:>9}{:>8}\n", "when", "asking", "found", "median ms",
               "p99 ms", "calls");
    compare("just saved", true);
    fmt::print("Announcing a mark and its session took {:.1f} calls.\n",
               static_cast<double>(announcements_) / (kWays.size() * kMarks));
    universe_.run_for(30s);
    compare("old", false);
    studio_.gateways.front().process->pause();
    compare("old, gateway paused", false);
    for (size_t i = 0; i < kCrashed; ++i)
      universe_.wires.isolate(studio_.recorder_at(addresses_[i * kRecorders / kCrashed]).machine);
    compare("the same, 20 machines silent", false);
  }

 private:
  protocol::Match save(size_t first) {
    os::Random& random = universe_.random();
    protocol::Keep keep;
    format::Hold& hold = *keep.mutable_hold() =
        gateway::testing::fake_hold(random, gateway::testing::fake_session(random));
    keep.add_objects(random.bytes(100));
    *hold.add_pieces() =
        format::pack(format::Piece::LOG, {}, {format::Object(keep.objects(0))}).piece;
    protocol::Match saved;
    saved.set_id(hold.mark().id());
    for (size_t copy = 0; copy < 3; ++copy) {
      saved.add_holders(addresses_[(first + copy) % kRecorders]);
      desk_.run(protocol::call(desk_.host(), saved.holders(copy), keep, 10s));
    }
    return saved;
  }

  // It ends when the first holder could be fetched from.
  static os::Task<protocol::Findings> no_catalogue() {
    fail(Cause::kUnavailable, "no gateway is asked");
    co_return protocol::Findings();
  }

  os::Task<> look_up(Way way, protocol::Match mark) {
    os::Host& warm = desk_.host();
    ColdNetwork network(warm);
    os::Host host{warm.loop, warm.random, network, warm.disk};
    protocol::Seeds seeds(host, {addresses_.begin(), addresses_.begin() + kSeeds}, 3);
    const protocol::Subject subject =
        protocol::subject_of(to_hex(mark.id()), protocol::Subject::MARK);
    if (way == Way::kGateway) {
      protocol::LocateMark request;
      request.set_mark(subject.prefix());
      co_await protocol::call(host, studio_.gateway_addresses[0], request, 500ms);
      co_await os::sleep(host.loop, kFirstCall);
      co_return;
    }
    Findings found;
    if (way == Way::kHoldersNamed) *found.add_matches() = mark;
    if (way == Way::kEverybody) found = co_await seeds.survey(subject, protocol::kSurveyInDoubt);
    if (way == Way::kRegistrars) found = co_await seeds.find(subject, no_catalogue());
    std::ignore = protocol::only_match(found, subject, 1);
    co_await protocol::look_up_mark(seeds, std::move(found), seeds.standing_of(mark.id()),
                                    protocol::Locating::kCommand);
  }

  void compare(const char* when, bool new_marks) {
    marks_.resize(kMarks);
    for (const auto& [way, name] : kWays) {
      std::vector<double> times_ms;
      uint64_t calls = 0;
      for (size_t i = 0; i < kMarks; ++i) {
        if (new_marks) marks_[i] = save(3 * i);
        const os::Time start = universe_.now();
        calls_ = 0;
        if (desk_.run(os::attempt(look_up(way, marks_[i]))))
          times_ms.push_back((universe_.now() - start) / 1.0ms);
        calls += calls_;
      }
      std::ranges::sort(times_ms);
      const auto at = [&](size_t percent) {
        return times_ms.empty() ? 0 : times_ms[times_ms.size() * percent / 100];
      };
      fmt::print("{:<32}{:<30}{:>7}{:>10.0f}{:>9.0f}{:>8.1f}\n", when, name, times_ms.size(),
                 at(50), at(99), static_cast<double>(calls) / kMarks);
      std::fflush(stdout);
    }
  }

  sim::Universe universe_;
  simulation::Studio studio_{universe_,
                             {.recorder_machines = kRecorders,
                              .doubled_machines = 0,
                              .gateways = 1,
                              .budget_bytes = 10'000'000}};
  sim::Process desk_{universe_, "desk", protocol::Role::kOperator};
  std::vector<os::Address> addresses_;
  std::vector<protocol::Match> marks_;
  uint64_t calls_ = 0;
  uint64_t announcements_ = 0;
};

}  // namespace
}  // namespace tickrec

int main() {
  tickrec::log::set_level(tickrec::log::Level::kOff);
  tickrec::Bench().run();
}
