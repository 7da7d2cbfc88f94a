#include "simulation/engineer.hpp"

#include "base/log.hpp"
#include "protocol/directory.hpp"
#include "protocol/fetcher.hpp"
#include "simulation/replay.hpp"

namespace tickrec::simulation {
namespace {

using namespace std::chrono_literals;

protocol::Window window_of(uint64_t steps_before) {
  return {.before = 1000ms / FakeRoom::kStepsPerSecond * steps_before};
}

bool says(std::string_view text, std::string_view words) {
  return text.find(words) != std::string_view::npos;
}

}  // namespace

Engineer::Engineer(Studio& studio, Referee& referee)
    : studio_(studio),
      referee_(referee),
      process_(studio.universe, "desk", protocol::Role::kOperator),
      host_(process_.host()),
      gateways_(host_, studio.gateway_addresses),
      marker_(host_, gateways_, kCopies),
      tasks_(host_.loop) {}

void Engineer::start_rerun(const MarkId& mark) {
  tasks_.spawn(try_rerun(mark, rerun(mark, referee_.promises.at(mark).windows.back())));
  tasks_.spawn(try_rerun(mark, rerun_without_gateways(mark)));
}

void Engineer::start_listing() { tasks_.spawn(list()); }
void Engineer::start_widening(const MarkId& mark) { tasks_.spawn(widen(mark)); }
void Engineer::start_filling(const os::Address& recorder, uint64_t bytes) {
  tasks_.spawn(fill(recorder, bytes));
}

void Engineer::start_marking(const FakeRoom& room) { tasks_.spawn(mark_old_history(room)); }

void Engineer::start_marking_again(const MarkId& mark) {
  const Promise& promise = referee_.promises.at(mark);
  tasks_.spawn(mark_steps(*promise.room, promise.windows.back(), mark));
}

os::Outcome<> Engineer::rerun_now(const MarkId& mark, StepRange steps) {
  return process_.run(os::attempt(rerun(mark, steps)));
}

os::Outcome<> Engineer::rerun_without_gateways_now(const MarkId& mark,
                                                   std::vector<os::Address> seeds) {
  return process_.run(os::attempt(rerun_without_gateways(mark, std::move(seeds))));
}

os::Outcome<> Engineer::restore_now(const FakeRoom& room, StepRange steps) {
  return process_.run(os::attempt(restore(room, steps)));
}

os::Address Engineer::any_gateway() { return studio_.any_gateway(host_.random); }

os::Task<> Engineer::rerun(MarkId mark, StepRange steps) {
  protocol::LocateMark request;
  request.set_mark(mark.hex());
  const os::Time began = studio_.universe.now();
  const auto located = co_await protocol::call(host_, any_gateway(), request, kTimeout);
  record_opening(mark, began, located);
  co_await replay_holds(mark, located, steps);
  referee_.reach("re-run");
}

os::Task<> Engineer::rerun_without_gateways(MarkId mark, std::vector<os::Address> seeds) {
  protocol::Settings settings;
  settings.recorders = std::move(seeds);
  while (settings.recorders.size() < kCopies) {
    const auto& recorders = studio_.recorder_options;
    settings.recorders.push_back(
        std::next(recorders.begin(), host_.random.below(recorders.size()))->first);
  }
  protocol::Gateways none(host_, {});
  protocol::Directory directory(host_, none, settings);
  const Promise promise = referee_.promises.at(mark);
  protocol::LocateMark request;
  request.set_mark(mark.hex());
  const os::Time began = studio_.universe.now();
  const auto located = co_await directory.locate(request);
  record_opening(mark, began, located);
  co_await replay_holds(mark, located, promise.windows.back());
  referee_.reach("re-run without a gateway");
}

// Rule 31: a mark that opens is not released, unless the answer says that it may be.
void Engineer::record_opening(const MarkId& mark, os::Time began,
                              const protocol::LocateMark::Reply& located) {
  if (!located.confirmed()) return referee_.reach("a re-run went on without the ledger");
  const auto is_held = [](Registers& state) { return state["state"].empty(); };
  referee_.record(mark, {.text = "open", .began = began, .apply = is_held, .only_reads = true});
}

os::Task<> Engineer::replay_holds(MarkId mark, protocol::LocateMark::Reply located,
                                  StepRange steps) {
  std::vector<format::Piece> pieces;
  for (const format::Hold& hold : located.holds()) {
    pieces.insert(pieces.end(), hold.pieces().begin(), hold.pieces().end());
  }
  co_await fetch_and_replay(*referee_.promises.at(mark).room, format::plan_window(pieces, steps),
                            located.holders());
}

os::Task<> Engineer::restore(const FakeRoom& room, StepRange steps) {
  protocol::LocateSteps request;
  request.set_session(room.start().session.hex());
  *request.mutable_steps() = format::to_steps(steps);
  const auto located = co_await protocol::call(host_, any_gateway(), request, kTimeout);
  const std::vector<format::Piece> pieces(located.pieces().begin(), located.pieces().end());
  co_await fetch_and_replay(room, format::plan_window(pieces, steps), located.holders());
  referee_.reach("history was restored");
}

os::Task<> Engineer::fetch_and_replay(const FakeRoom& room, format::WindowPlan plan,
                                      Holders holders) {
  if (!plan.whole()) fail(Cause::kUnavailable, "its pieces fall short: {}", plan.shortfall);
  std::vector<protocol::Wanted> wanted;
  for (const format::Piece& piece : plan.pieces()) protocol::want(wanted, piece);
  std::vector<os::Address> addresses;
  for (const auto& holder : holders) addresses.push_back(holder.address());
  Objects objects;
  const protocol::Fetcher::Take keep = [&](const format::Object& object) {
    objects[object.id()] = object.content();
  };
  protocol::Fetcher fetcher(host_, addresses, {}, room.start().session.bytes());
  const auto missing = co_await fetcher.fetch(wanted, keep);
  if (!missing.empty()) fail(Cause::kUnavailable, "{} of its objects are missing", missing.size());
  check_replay(referee_, room, plan, objects, host_.random);
}

os::Task<> Engineer::try_rerun(MarkId mark, os::Task<> rerunning) {
  const auto outcome = co_await os::attempt(std::move(rerunning));
  if (outcome || referee_.may_be_released(mark)) co_return;
  referee_.require(outcome.error().cause() == Cause::kUnavailable,
                   "rule 15: an engineer was told of acknowledged mark {}: {}", mark,
                   outcome.error().what());
}

// The wiretap judges the answer.
os::Task<> Engineer::list() {
  protocol::SearchMarks request;
  request.set_limit(5'000);
  co_await os::attempt(protocol::call(host_, any_gateway(), request, kTimeout));
}

os::Task<> Engineer::widen(MarkId mark) {
  log::info("WIDEN", "mark", mark);
  protocol::Window window = window_of(40 + host_.random.below(200));
  window.after = 1s * host_.random.below(10);
  auto widened = co_await os::attempt(marker_.widen(mark.hex(), window));
  if (widened) {
    referee_.reach("widened");
    if (says(widened->hold.shortened(), "evicted")) referee_.reach("a widening met an eviction");
    referee_.on_acknowledged(*referee_.promises.at(mark).room, widened->hold);
    start_rerun(mark);
    co_return;
  }
  const Cause cause = widened.error().cause();
  referee_.require(
      cause == Cause::kUnavailable || cause == Cause::kRefused || referee_.may_be_released(mark),
      "rule 15: the widening of acknowledged mark {} was told: {}", mark, widened.error().what());
}

os::Task<> Engineer::mark_old_history(const FakeRoom& room) {
  Step last(host_.random.below(room.step().number() + 1));
  protocol::DescribeSession request;
  request.set_session(room.start().session.hex());
  auto described = co_await os::attempt(gateways_.call(request));
  if (described && !described->summary().kept().empty() && host_.random.below(4) > 0) {
    const auto& kept = described->summary().kept();
    const StepRange some =
        format::to_range(kept[static_cast<int>(host_.random.below(kept.size()))]);
    last = some.first + host_.random.below(some.count());
  }
  const StepRange steps{last - host_.random.below(100), last};
  co_await mark_steps(room, steps, std::nullopt);
}

os::Task<> Engineer::mark_steps(const FakeRoom& room, StepRange steps,
                                std::optional<MarkId> held_by) {
  log::info("MARK", "session", room.start().session, "steps", steps);
  auto marking =
      marker_.mark(room.start().session.hex(), steps.last, {}, window_of(steps.count() - 1));
  auto marked = co_await os::attempt(std::move(marking));
  const std::string shortfall = marked ? marked->hold.shortened() : marked.error().what();
  if (marked) {
    referee_.reach(shortfall.empty() ? "history was marked" : "history was marked in part");
    referee_.require(format::to_range(marked->hold.asked()) == steps,
                     "rule 9: a mark of {} says that it asked for other steps", steps);
    referee_.on_acknowledged(room, marked->hold);
    start_rerun(MarkId(marked->hold.mark().id()));
  } else if (marked.error().cause() == Cause::kUnavailable) {
    co_return;
  }
  if (says(shortfall, "evicted")) referee_.reach("a mark met an eviction");
  const bool excused = says(shortfall, "cannot be heard") || says(shortfall, "for marks is full") ||
                       says(shortfall, "room for marks is on too few machines");
  const bool only_unhashed =
      marked && format::to_range(marked->hold.window()) == steps && !room.flawless(steps);
  referee_.require(
      shortfall.empty() || only_unhashed || excused || !held_by || referee_.may_be_purged(*held_by),
      "rule 15: a mark of {} of {}, which are held, was told: {}", steps, room.start().session,
      shortfall);
}

os::Task<> Engineer::fill(os::Address recorder, uint64_t bytes) {
  // About as long as a command takes to find its pieces, so that eviction may come at any stage.
  co_await os::sleep(host_.loop, host_.random.up_to(6ms));
  protocol::Store store;
  store.mutable_session()->set_id(protocol::new_session_id("desk", host_.random).bytes());
  store.set_ended(true);
  for (const auto kind : {format::Piece::BUILD, format::Piece::BASE, format::Piece::LOG}) {
    store.add_objects(host_.random.bytes(16) + Bytes(bytes / 3, '.'));
    *store.add_pieces() = format::pack(kind, {}, {format::Object(*store.objects().rbegin())}).piece;
  }
  co_await os::attempt(protocol::call(host_, recorder, store, kTimeout));
}

}  // namespace tickrec::simulation
