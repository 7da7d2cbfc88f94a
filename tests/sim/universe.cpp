#include "sim/universe.hpp"

namespace tickrec::sim {
namespace {

using namespace std::chrono_literals;

// Simulated tokens are "ROLE/NAME", since checking real signatures would take most of the time.
protocol::Caller trust(const std::string& token) {
  const size_t slash = token.find('/');
  const size_t hash = token.find('#');
  return {hash == token.npos ? token : token.substr(hash + 1),
          token.substr(0, hash).substr(slash + 1), protocol::parse_role(token.substr(0, slash)),
          INT64_MAX};
}

os::Time latest_time;
std::string latest_machine;

}  // namespace

const os::Identity& authority() {
  static const os::Identity kAuthority = os::make_authority();
  return kAuthority;
}

std::string running_now() {
  const std::chrono::duration<double> time = latest_time.time_since_epoch();
  return fmt::format("{:.3f} {}", time.count(), latest_machine);
}

void Universe::run_for(os::Duration time) {
  run_until([] { return false; }, time);
}

bool Universe::run_until(const std::function<bool()>& done, os::Duration limit) {
  const os::Time deadline = now() + limit;
  while (!done()) {
    if (!scheduler.advance(deadline)) return done();
  }
  return true;
}

Process::Process(Universe& universe, const std::string& machine, protocol::Role role,
                 const std::string& name)
    : universe_(universe),
      machine_(machine),
      clock_offset_(universe.random().up_to(1000h)),
      random_(universe.random()()),
      waits_(universe.waits_factor, random_),
      network_(make_network(universe.wires, *this, machine,
                            fmt::format("{}/{}", role_name(role), name.empty() ? machine : name),
                            std::bind_front(&Process::spend, this))),
      disk_(make_disk(universe.storage(machine), *this, random_)),
      host_{*this, random_, *network_, *disk_},
      gatekeeper_(*this, trust, authority().certificate) {
  if (universe.timings_factor != 1) vary(host_.timings, universe.timings_factor, random_);
}

void Process::resume() {
  paused_ = false;
  on_earliest(next_due());
}

void Process::run_elsewhere(std::function<void()> work, std::function<void()> done) {
  const uint64_t job = jobs_++;
  elsewhere_[job] = after(random_.up_to(1ms), [this, job, work, done] {
    elsewhere_.erase(job);
    work();
    done();
  });
}

void Process::on_earliest(os::Time time) {
  if (time == os::kNever) return;
  next_turn_ =
      universe_.scheduler.at(std::max(time - clock_offset_, busy_until_), [this] { take_turn(); });
}

void Process::take_turn() {
  if (paused_ || failure_) return;
  latest_time = universe_.now();
  latest_machine = machine_;
  try {
    run_due();
    on_earliest(next_due());
  } catch (const Error& error) {
    failure_ = error;
    end();
  }
}

void Process::spend(os::Duration time) {
  busy_until_ = std::max(busy_until_, universe_.now()) + time;
}

void Process::end() {
  while (!owned_.empty()) owned_.pop_back();
  elsewhere_.clear();
}

}  // namespace tickrec::sim
