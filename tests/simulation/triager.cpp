#include "simulation/triager.hpp"

#include "base/log.hpp"

namespace tickrec::simulation {
namespace {

using namespace std::chrono_literals;

constexpr auto kTimeout = 10s;

bool is_released(Registers& state) { return state["state"] == "released"; }

}  // namespace

Triager::Triager(Studio& studio, Referee& referee, size_t number)
    : studio_(studio),
      referee_(referee),
      name_(fmt::format("triager{}", number)),
      token_id_(fmt::format("{:016x}", number)),
      process_(studio.universe, name_, protocol::Role::kEngineer, name_ + "#" + token_id_),
      host_(process_.host()),
      tasks_(host_.loop) {}

void Triager::start_work_on(const MarkId& mark) {
  const uint64_t draw = host_.random.below(100);
  if (draw < 60) return tasks_.spawn(read_and_edit(mark));
  if (draw < 88) return tasks_.spawn(edit(mark, std::nullopt));
  tasks_.spawn(draw < 95 ? release_if_fixed(mark) : release_by_age(mark));
}

void Triager::read_now(const MarkId& mark, const os::Address& gateway) {
  referee_.require(process_.run(read(mark, gateway)).has_value(),
                   "rule 31: with no fault, {} gives no confirmed answer on mark {}", gateway,
                   mark);
}

os::Task<std::optional<Registers>> Triager::read(MarkId mark, os::Address gateway) {
  const os::Time began = studio_.universe.now();
  Promise& promise = referee_.promises.at(mark);
  const StepRange least = promise.shown.value_or(promise.windows.front());
  protocol::DescribeMark request;
  request.set_mark(mark.hex());
  request.set_fresh(true);
  auto described = co_await os::attempt(protocol::call(host_, gateway, request, kTimeout));
  if (!described) co_return std::nullopt;
  const protocol::MarkSummary& summary = described->summary();
  Registers seen(summary.facts().begin(), summary.facts().end());
  if (summary.state() == protocol::MarkSummary::RELEASED) {
    referee_.record(mark, {.text = "read: released", .began = began, .apply = is_released});
    co_return seen;
  }
  const StepRange window = format::to_range(summary.window());
  if (summary.has_window()) {
    referee_.require(window.spanning(least) == window,
                     "rule 25: the window of mark {} shrank from {} to {}", mark, least, window);
    promise.shown = window.spanning(promise.shown.value_or(window));
  }
  const Change check = [seen](Registers& state) { return state == seen; };
  referee_.record(mark, {.text = "read: " + seen["owner"], .began = began, .apply = check});
  referee_.reach("a read was confirmed");
  co_return seen;
}

os::Task<> Triager::read_and_edit(MarkId mark) {
  const std::optional<Registers> seen = co_await read(mark, studio_.any_gateway(host_.random));
  if (!seen || host_.random.below(3) == 0) co_return;
  co_await os::sleep(host_.loop, host_.random.up_to(host_.random.below(2) == 0 ? 5ms : 3000ms));
  co_await edit(mark, seen);
}

// Each edit gives the mark an owner that no other does, so a read shows which edit it saw.
os::Task<> Triager::edit(MarkId mark, std::optional<Registers> seen) {
  const std::string owner = fmt::format("{}-{}", name_, ++edits_);
  const std::string status = host_.random.below(2) == 0 ? "fixed" : "open";
  std::optional<std::string> was;
  if (seen) was = (*seen)["owner"];
  protocol::EditMark request;
  request.set_mark(mark.hex());
  request.set_nonce(host_.random());
  request.mutable_facts()->insert({{"owner", owner}, {"status", status}});
  if (was) (*request.mutable_was())["owner"] = *was;
  Operation edit{fmt::format("edit: {} {} if '{}'", owner, status, was.value_or("any")),
                 studio_.universe.now()};
  const auto outcome = co_await os::attempt(
      protocol::call(host_, studio_.any_gateway(host_.random), request, kTimeout));
  edit.answered = outcome || outcome.error().cause() != Cause::kUnavailable;
  edit.overwrites = outcome || !edit.answered;
  const auto fits = [was](Registers& state) {
    return !is_released(state) && (!was || state["owner"] == *was);
  };
  if (edit.overwrites) {
    edit.apply = [fits, owner, status](Registers& state) {
      if (!fits(state)) return false;
      state = {{"owner", owner}, {"status", status}};
      return true;
    };
  } else if (outcome.error().cause() == Cause::kDenied) {
    co_return referee_.reach("a revoked token was refused");
  } else {
    referee_.reach("an edit was refused");
    edit.text = "refused " + edit.text;
    edit.apply = std::not_fn(fits);
  }
  if (outcome) referee_.reach("edited");
  if (outcome) record_use_of_token(edit.began);
  referee_.record(mark, std::move(edit));
}

os::Task<> Triager::release_if_fixed(MarkId mark) {
  protocol::MarkFilter filter;
  (*filter.mutable_facts())["status"] = "fixed";
  const Change is_fixed = [](Registers& state) { return state["status"] == "fixed"; };
  const bool released = co_await release_matching(mark, filter, is_fixed);
  if (released) referee_.reach("released by status");
}

os::Task<> Triager::release_by_age(MarkId mark) {
  const bool older = host_.random.below(3) > 0;
  const os::Duration age =
      older && host_.random.below(2) == 0 ? 24h : 10s + host_.random.up_to(60s);
  protocol::MarkFilter filter;
  older ? filter.set_older_than_ms(age / 1ms) : filter.set_newer_than_ms(age / 1ms);
  const Promise& promise = referee_.promises.at(mark);
  const os::Duration least_age = studio_.universe.now() - promise.acknowledged;
  const bool is_first = !referee_.is_released(mark);
  const uint64_t number = promise.releases_asked + 1;
  const bool released = co_await release_matching(mark, filter, nullptr);
  if (!released || !is_first || promise.releases_asked > number) co_return;
  referee_.reach("released by age");
  const os::Duration most_age = studio_.universe.now() - promise.first_held;
  referee_.require(older ? most_age >= age : least_age <= age,
                   "rule 29: a release of marks {} than {} s took mark {}, of {} s",
                   older ? "older" : "newer", age / 1s, mark, most_age / 1s);
}

os::Task<bool> Triager::release_matching(MarkId mark, protocol::MarkFilter filter, Change matches) {
  protocol::ReleaseMatching request;
  request.add_marks(mark.hex());
  *request.mutable_filter() = filter;
  request.set_nonce(host_.random());
  Operation release{matches ? "release if fixed" : "release by age", studio_.universe.now()};
  Promise& promise = referee_.promises.at(mark);
  ++promise.releases_asked;
  auto outcome = co_await os::attempt(
      protocol::call(host_, studio_.any_gateway(host_.random), request, kTimeout));
  release.answered = outcome || outcome.error().cause() != Cause::kUnavailable;
  const bool released = outcome && !outcome->released().empty();
  if (released) promise.release_acknowledged = true;
  if (released) record_use_of_token(release.began);
  if (released || !release.answered) {
    release.apply = [matches](Registers& state) {
      if (matches && !is_released(state) && !matches(state)) return false;
      state["state"] = "released";
      return true;
    };
  } else {
    ++promise.releases_refused;
    if (!outcome || outcome->changed().empty() || !matches) co_return false;
    release.text = "refused " + release.text;
    release.apply = std::not_fn(matches);
  }
  referee_.record(mark, std::move(release));
  co_return released;
}

void Triager::record_use_of_token(os::Time began) {
  const Change is_good = [](Registers& state) { return state["revoked"].empty(); };
  referee_.record("token " + token_id_, {.text = "a change", .began = began, .apply = is_good});
}

}  // namespace tickrec::simulation
