#include "simulation/fleet/trial.hpp"

#include <ranges>

#include "ledger/client.hpp"
#include "ledger/keepers.hpp"
#include "ledger/recovery.hpp"
#include "ledger/rows.hpp"
#include "simulation/fleet/census.hpp"
#include "simulation/fleet/traffic.hpp"

namespace tickrec::simulation::fleet {
namespace {

using namespace std::chrono_literals;

// The budgets, in simulated time.
constexpr double kFoundingSeconds = 10;
constexpr double kJoiningSeconds = 30;
constexpr double kLookUpSeconds = 0.3;
constexpr double kLookUpSecondsInFlood = 1;  // While the backlog is saved, within 10 s.
constexpr double kSearchSeconds = 1;
constexpr double kRerunSeconds = 3;
constexpr double kAnswerSeconds = 10;
constexpr double kPartOfRoomsMoved = 0.02;
constexpr double kVerifiedPerSecond = 30;
constexpr os::Duration kTimeToList = 10s;
constexpr os::Duration kTimeToRecover = 30s;

double packets_at_rest(Role role) {
  if (role == Role::kGateway) return 1000;
  return role == Role::kSeed || role == Role::kOther ? 120 : 800;
}

constexpr const char* kFlood = "flood";
constexpr unsigned kPressesPerSecond = 10;
constexpr unsigned kBurstPresses = 500;
constexpr os::Duration kRoomsOpen = 10s;
constexpr os::Duration kStartTime = 40s;
constexpr os::Duration kLongestJoining = 2min;

double seconds_in(os::Duration time) { return std::chrono::duration<double>(time).count(); }

class Trial {
 public:
  Trial(uint64_t seed, const Plan& plan, std::FILE* out)
      : plan_(plan), out_(out), universe_(seed) {}

  Verdict run() {
    static constexpr std::array kPhases{&Trial::start,       &Trial::rest,   &Trial::verify_backlog,
                                        &Trial::burst,       &Trial::strike, &Trial::topple_leaders,
                                        &Trial::restart_all, &Trial::rebuild};
    start();
    if (plan_.has_hooks) fleet_.receivers.add_hooks(fleet_.settings().gateways.front());
    for (auto phase = static_cast<size_t>(std::max(plan_.first_phase, Phase::kRest));
         phase <= static_cast<size_t>(plan_.last_phase); ++phase)
      (this->*kPhases.at(phase))();
    universe_.run_for(plan_.last_phase > Phase::kRest ? kTimeToList : 0s);
    judge_requests();
    at_most("rooms' moves from healthy recorders", traffic_.needless_moves(),
            kPartOfRoomsMoved * plan_.rooms);
    check_lists();
    if (!destroyed_.empty()) check_copies();
    if (plan_.has_hooks) check_events();
    for (const std::string& failure : fleet_.failures())
      verdict_.violations.push_back("a server stopped: " + failure);
    return verdict_;
  }

 private:
  void start() {
    const Census first(fleet_);
    const os::Time all_started = universe_.now() + 1s * plan_.head_start_s;
    tasks_.spawn(watch_ledger(all_started));
    universe_.run_for(all_started + kRoomsOpen - universe_.now());
    print("founding", first);
    const Census census(fleet_);
    traffic_.open_rooms(plan_.rooms);
    universe_.run_for(1s);
    press_for(10s, "first");
    universe_.run_for(all_started + kStartTime - universe_.now());
    print("start", census);
    while (joined_s_ == INFINITY && universe_.now() < all_started + kLongestJoining) {
      const Census later(fleet_);
      universe_.run_for(10s);
      print("joining", later);
    }
    tasks_.cancel();
    at_most("seconds until the ledger takes changes", founded_s_, kFoundingSeconds);
    at_most("seconds until all have joined it", joined_s_, kJoiningSeconds);
  }

  void rest() {
    const Census census(fleet_);
    universe_.run_for(20s);
    for (const auto& [role, group] : print("rest", census)) {
      at_most(fmt::format("packets a second at rest: {}", name_of(role)), group.most,
              packets_at_rest(role));
    }
  }

  void verify_backlog() {
    constexpr os::Duration kTime = 30s;
    const Census flood(fleet_);
    traffic_.add_backlog(plan_.backlog, 10s);
    press_for(10s, kFlood);
    print("flood", flood);
    const uint64_t before = count_verified();
    const os::Time start = universe_.now();
    const Census census(fleet_);
    press_for(kTime, "backlog");
    print("backlog", census);
    const uint64_t verified = std::max(count_verified(), before) - before;
    at_least("verifications a second", verified / seconds_in(universe_.now() - start),
             kVerifiedPerSecond);
  }

  void burst() {
    const Census census(fleet_);
    const std::vector<Machine*> crashed = strike_some(plan_.machines / 50, &Fleet::crash);
    traffic_.run(1s, kBurstPresses, seen_["burst"]);
    press_for(29s, "crash");
    for (Machine* machine : crashed) fleet_.restart(*machine);
    press_for(10s, "crash");
    print("burst", census);
  }

  void strike() {
    const Census census(fleet_);
    if (const Traffic::Saved* saved = traffic_.newest_saved()) {
      for (const os::Address& holder : saved->holders | std::views::take(2))
        fleet_.destroy(fleet_.machine_at(*destroyed_.insert(holder).first));
    }
    const std::vector<Machine*> cut_off = strike_some(plan_.machines / 20, &Fleet::cut_off);
    press_for(40s, "partition");
    for (Machine* machine : cut_off) fleet_.reconnect(*machine);
    press_for(10s, "partition");
    print("faults", census);
  }

  void topple_leaders() {
    constexpr int kLeaders = 6;
    const Census census(fleet_);
    ledger::Client client(auditor_.host(), [this] { return fleet_.settings().recorders; });
    for (int fallen = 0; fallen < kLeaders; ++fallen) {
      auditor_.run(client.read({}));
      Machine& leader = fleet_.machine_at(client.leader());
      const bool crashes = fallen % 2 == 0;
      crashes ? fleet_.crash(leader) : fleet_.cut_off(leader);
      traffic_.run(3s, 3 * kPressesPerSecond, seen_[crashes ? "crashed leader" : "cut-off leader"],
                   50ms);
      crashes ? fleet_.restart(leader) : fleet_.reconnect(leader);
      press_for(3s + universe_.random().up_to(1s), "between leaders");
    }
    print("leaders", census);
  }

  void restart_all() {
    fleet_.restart_all();
    recover_from("outage");
  }

  void rebuild() {
    const std::vector<os::Address>& seeds = fleet_.settings().recorders;
    ledger::Client client(auditor_.host(), [&] { return seeds; });
    auditor_.run(client.search());
    for (const auto& seat : client.keepers().seats() | std::views::drop(ledger::kMostBadDisks))
      fleet_.destroy(fleet_.machine_at(seat.address()));
    universe_.run_for(5s);
    sim::Process desk(universe_, "operations", protocol::Role::kOperator);
    const auto sign = [](BytesView order) { return os::sign(order, sim::authority().private_key); };
    const ledger::RebuildResult result =
        desk.run(ledger::rebuild_ledger(desk.host(), {"operator/operations", sign}, seeds));
    verdict_.reached["the ledger was rebuilt"] = result.was_needed ? 1 : 0;
    recover_from("rebuild");
  }

  void recover_from(const std::string& disaster) {
    const Census census(fleet_);
    founded_s_ = INFINITY;
    tasks_.spawn(watch_ledger(universe_.now()));
    universe_.run_for(kTimeToRecover);
    tasks_.cancel();
    print(disaster, census);
    at_most("seconds until the ledger takes changes after the " + disaster, founded_s_,
            kFoundingSeconds);
    press_for(10s, "after the " + disaster);
  }

  std::vector<Machine*> strike_some(unsigned count, void (Fleet::*fault)(Machine&)) {
    std::vector<Machine*> struck;
    while (struck.size() < count) (fleet_.*fault)(*struck.emplace_back(&fleet_.any_machine()));
    return struck;
  }

  void press_for(os::Duration time, const std::string& period) {
    traffic_.run(time, kPressesPerSecond * time / 1s, seen_[period]);
  }

  os::Task<> watch_ledger(os::Time start) {
    os::Host& host = auditor_.host();
    ledger::Client client(host, [this] { return fleet_.settings().recorders; });
    ledger::Change nothing;
    nothing.mutable_admit();
    for (;; co_await os::sleep(host.loop, 100ms)) {
      const auto changed = co_await os::attempt(client.change(nothing.SerializeAsString(), 1s));
      if (changed) break;
    }
    founded_s_ = seconds_in(universe_.now() - start);
    fmt::print(out_, "The ledger takes changes after {:.1f} s.\n", founded_s_);
    std::fflush(out_);
    protocol::ReadLedger members;
    members.add_ranges()->set_first(Bytes(ledger::kMemberRows));
    members.mutable_ranges(0)->set_end(ledger::end_of(ledger::kMemberRows));
    for (;; co_await os::sleep(host.loop, 1s)) {
      auto read = co_await os::attempt(client.read(members));
      if (read && std::cmp_greater_equal(read->rows_size(), plan_.machines)) break;
    }
    joined_s_ = seconds_in(universe_.now() - start);
  }

  template <typename Request>
  std::optional<typename Request::Reply> ask(const os::Address& server, const Request& request) {
    auto reply = auditor_.run(os::attempt(protocol::call(auditor_.host(), server, request, 10s)));
    return reply ? std::optional(std::move(*reply)) : std::nullopt;
  }

  // 0 if the gateway does not answer.
  uint64_t count_verified() {
    protocol::SearchMarks request;
    request.set_limit(1);
    (*request.mutable_filter()->mutable_facts())["proof"] = "verified";
    const auto reply = ask(fleet_.settings().gateways.front(), request);
    return reply ? reply->total() : 0;
  }

  void check_lists() {
    std::set<MarkId> due;
    for (const auto& [mark, saved] : traffic_.saved()) {
      if (saved.time + kTimeToList <= universe_.now()) due.insert(mark);
    }
    size_t most_unlisted = 0;
    for (const os::Address& gateway : fleet_.settings().gateways) {
      std::set<MarkId> unlisted = due;
      protocol::SearchMarks request;
      request.set_limit(5'000);
      while (const auto page = ask(gateway, request)) {
        for (const protocol::MarkSummary& mark : page->marks())
          unlisted.erase(MarkId(mark.mark().id()));
        if (page->next().empty()) break;
        request.set_after(page->next());
      }
      most_unlisted = std::max(most_unlisted, unlisted.size());
    }
    verdict_.reached["saved"] = due.size();
    at_most("saved marks that a gateway does not list", most_unlisted, 0);
  }

  // A backlog's events leave no faster than the receiver takes them.
  void check_events() {
    universe_.run_for(2min);
    const Receivers& receivers = fleet_.receivers;
    Times times;
    for (const auto& [mark, saved] : traffic_.saved()) {
      if (saved.time < receivers.added()) continue;
      const size_t event = times.begin();
      if (const auto told = receivers.told().find(mark); told != receivers.told().end())
        times.end(event, told->second - saved.time);
    }
    fmt::print(out_, "events: {}; median {:.3f} s, 90% {:.3f}, 99% {:.3f}\n", times.size(),
               times.quantile(0.5), times.quantile(0.9), times.quantile(0.99));
    verdict_.reached["a hook was told"] = times.size() - times.failed();
    at_most("saved marks that a hook was not told of", times.failed(), 0);
  }

  // A minute after two recorders were destroyed. It takes the word only of holders themselves.
  void check_copies() {
    const auto is_destroyed = [this](const os::Address& at) { return destroyed_.contains(at); };
    size_t short_of_copies = 0;
    for (const auto& [mark, saved] : traffic_.saved()) {
      if (std::ranges::none_of(saved.holders, is_destroyed)) continue;
      ++verdict_.reached["a copy was destroyed"];
      short_of_copies += count_copies(mark) < kCopies ? 1 : 0;
    }
    at_most("marks that are short of copies after a minute", short_of_copies, 0);
  }

  size_t count_copies(const MarkId& mark) {
    protocol::DescribeMark question;
    question.set_mark(mark.hex());
    auto described = ask(fleet_.settings().gateways.front(), question);
    if (!described) return 0;
    protocol::ListHolds holds;
    holds.set_mark(mark.bytes());
    return std::ranges::count_if(described->summary().holders(), [&](const auto& holder) {
      if (destroyed_.contains(holder.address())) return false;
      const auto listed = ask(holder.address(), holds);
      return listed && listed->holds_size() > 0;
    });
  }

  void judge_requests() {
    Seen all;
    for (const auto& [period, seen] : seen_) {
      for (const auto& [name, times] : {std::pair{"acknowledgements", &Seen::acknowledgements},
                                        {"look-ups", &Seen::look_ups},
                                        {"re-runs", &Seen::reruns},
                                        {"searches", &Seen::searches}}) {
        const Times& some = seen.*times;
        if (period != kFlood || times != &Seen::look_ups) (all.*times).add(some);
        fmt::print(out_, "{}: {} {}, {} failed; median {:.3f} s, 90% {:.3f}, 99% {:.3f}\n", period,
                   some.size(), name, some.failed(), some.quantile(0.5), some.quantile(0.9),
                   some.quantile(0.99));
      }
    }
    verdict_.reached["a mark was looked up"] = all.look_ups.size();
    at_most("acknowledgement p99.9", all.acknowledgements.quantile(0.999), kAnswerSeconds);
    at_most("look-up p99", all.look_ups.quantile(0.99), kLookUpSeconds);
    if (seen_.contains(kFlood))
      at_most("look-up p99 in the flood", seen_[kFlood].look_ups.quantile(0.99),
              kLookUpSecondsInFlood);
    at_most("re-run p99", all.reruns.quantile(0.99), kRerunSeconds);
    at_most("search p99", all.searches.quantile(0.99), kSearchSeconds);
  }

  std::map<Role, Census::Group> print(std::string_view phase, const Census& census) {
    fmt::print(out_, "== {}, after {:.0f} s of processor time\n", phase,
               static_cast<double>(std::clock()) / CLOCKS_PER_SEC);
    std::map<Role, Census::Group> groups = census.take();
    Census::print(groups, out_);
    return groups;
  }

  void at_most(const std::string& what, double figure, double budget) {
    note(what, figure, "at most", budget, figure <= budget);
  }
  void at_least(const std::string& what, double figure, double budget) {
    note(what, figure, "at least", budget, figure >= budget);
  }
  void note(const std::string& what, double figure, std::string_view bound, double budget,
            bool is_kept) {
    const std::string text = fmt::format("{}: {:.4g}, {} {}", what, figure, bound, budget);
    fmt::print(out_, "{} {}\n", is_kept ? "kept  " : "BROKEN", text);
    std::fflush(out_);
    if (!is_kept) verdict_.violations.push_back(text);
  }

  const Plan plan_;
  std::FILE* const out_;
  sim::Universe universe_;
  Fleet fleet_{universe_, plan_.machines, 1s * plan_.head_start_s, plan_.has_hooks};
  std::map<std::string, Seen> seen_;
  Traffic traffic_{fleet_};
  std::set<os::Address> destroyed_;
  double founded_s_ = INFINITY;
  double joined_s_ = INFINITY;
  Verdict verdict_;
  sim::Process auditor_{universe_, "audit"};
  os::Scope tasks_{auditor_.host().loop};
};

}  // namespace

std::map<std::string, Phase> phases_by_name() {
  return {{"start", Phase::kStart},   {"rest", Phase::kRest},      {"backlog", Phase::kBacklog},
          {"burst", Phase::kBurst},   {"faults", Phase::kFaults},  {"leaders", Phase::kLeaders},
          {"outage", Phase::kOutage}, {"rebuild", Phase::kRebuild}};
}

Verdict run_trial(uint64_t seed, const Plan& plan, std::FILE* out) {
  return Trial(seed, plan, out).run();
}

}  // namespace tickrec::simulation::fleet
