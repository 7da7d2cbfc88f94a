#include "simulation/engineer.hpp"

#include "format/log.hpp"
#include "protocol/fetcher.hpp"

namespace tickrec::simulation {
namespace {

using namespace std::chrono_literals;
using protocol::MarkSummary;
using Release = Promise::Release;

constexpr auto kTimeout = 10s;

}  // namespace

Engineer::Engineer(Studio& studio, Referee& referee)
    : studio_(studio),
      referee_(referee),
      process_(studio.universe, "desk", protocol::Role::kOperator),
      host_(process_.host()),
      tasks_(host_.loop) {}

void Engineer::start_rerun(const MarkId& mark) { tasks_.spawn(try_rerun(mark)); }
void Engineer::start_release(const MarkId& mark) { tasks_.spawn(release(mark)); }
void Engineer::start_filling(const os::Address& recorder, uint64_t bytes) {
  tasks_.spawn(fill(recorder, bytes));
}

os::Address Engineer::any_gateway() {
  return studio_.gateway_addresses[host_.random.below(studio_.gateway_addresses.size())];
}

os::Task<> Engineer::rerun(MarkId mark, os::Address gateway) {
  protocol::LocateMark request;
  request.set_mark(mark.hex());
  const auto located = co_await protocol::call(host_, gateway, request, kTimeout);
  std::vector<format::Piece> pieces;
  for (const format::Hold& hold : located.holds()) {
    pieces.insert(pieces.end(), hold.pieces().begin(), hold.pieces().end());
  }
  const format::WindowPlan plan = format::plan_window(pieces, referee_.promises.at(mark).steps);
  if (!plan.whole()) fail(Cause::kUnavailable, "its holds fall short: {}", plan.shortfall);

  std::vector<protocol::Wanted> wanted;
  for (const format::Piece& piece : plan.pieces()) protocol::want(wanted, piece);
  std::vector<os::Address> holders;
  for (const auto& holder : located.holders()) holders.push_back(holder.address());
  std::map<ObjectId, Bytes> objects;
  const protocol::Fetcher::Take keep = [&](const auto& object) {
    objects[object.id()] = object.content();
  };
  protocol::Fetcher fetcher(host_, holders);
  const auto missing = co_await fetcher.fetch(wanted, keep);
  if (!missing.empty()) fail(Cause::kUnavailable, "{} of its objects are missing", missing.size());
  check_replay(mark, plan, objects);
}

void Engineer::check_replay(const MarkId& mark, const format::WindowPlan& plan,
                            const std::map<ObjectId, Bytes>& objects) {
  const Promise& promise = referee_.promises.at(mark);
  const format::Piece& checkpoint = plan.base ? *plan.base : *plan.shortcut;
  const Step first(checkpoint.steps().first());
  for (const format::Object& object : promise.room->checkpoint(first)) {
    referee_.require(objects.contains(object.id()), "mark {} has a wrong checkpoint", mark);
  }
  format::LogReader reader(first);
  for (const format::Piece& run : plan.log) {
    for (const StepRecord& record : reader.read(objects.at(ObjectId(run.objects(0))))) {
      referee_.require(
          record == promise.room->record(record.step) && !promise.room->is_lost(record.step),
          "rule 6: mark {} replays a wrong step {}", mark, record.step);
    }
  }
  referee_.require(first <= promise.steps.first && reader.next() > promise.steps.last,
                   "mark {} does not cover {}", mark, promise.steps);
  referee_.reach("re-run");
}

os::Task<> Engineer::try_rerun(MarkId mark) {
  const auto outcome = co_await os::attempt(rerun(mark, any_gateway()));
  if (outcome || referee_.promises.at(mark).release != Release::kNever) co_return;
  referee_.require(outcome.error().cause() == Cause::kUnavailable,
                   "rule 15: an engineer was told of acknowledged mark {}: {}", mark,
                   outcome.error().what());
}

os::Task<> Engineer::release(MarkId mark) {
  Promise& promise = referee_.promises.at(mark);
  if (promise.release != Release::kNever) co_return;
  promise.release = Release::kAsked;
  protocol::ReleaseMarks request;
  request.add_marks(mark.hex());
  const auto outcome =
      co_await os::attempt(protocol::call(host_, any_gateway(), request, kTimeout));
  if (outcome) referee_.on_released(mark);
}

os::Task<> Engineer::fill(os::Address recorder, uint64_t bytes) {
  protocol::Store store;
  store.mutable_session()->set_id(host_.random.id<SessionId>().bytes());
  store.set_ended(true);
  for (const auto kind : {format::Piece::BUILD, format::Piece::BASE, format::Piece::LOG}) {
    store.add_objects(host_.random.bytes(bytes / 3));
    *store.add_pieces() = format::pack(kind, {}, {format::Object(*store.objects().rbegin())}).piece;
  }
  co_await os::attempt(protocol::call(host_, recorder, store, kTimeout));
}

void Engineer::audit_list(const os::Address& gateway) {
  protocol::SearchMarks search;
  search.set_limit(5'000);
  auto listed = process_.run(os::attempt(protocol::call(host_, gateway, search, kTimeout)));
  referee_.require(bool(listed), "{} does not list marks", gateway);
  if (!listed) return;
  std::map<MarkId, MarkSummary> found;
  for (const MarkSummary& summary : listed->marks()) found[MarkId(summary.mark().id())] = summary;
  for (const auto& [mark, promise] : referee_.promises) {
    if (promise.release == Release::kAcknowledged) {
      referee_.require(!found.contains(mark), "rule 12: {} lists released mark {}", gateway, mark);
    } else if (promise.release == Release::kNever) {
      referee_.require(found.contains(mark), "rule 11: {} does not list mark {}", gateway, mark);
      std::set<std::string> machines;
      for (const auto& holder : found[mark].holders()) machines.insert(holder.machine());
      const bool shares_had_room = !referee_.verdict.reached.contains("a share was full");
      referee_.require(
          !shares_had_room ||
              (machines.size() >= 3 && referee_.zones_of(machines) >= studio_.shape.zones),
          "{} says that mark {} is only on {}", gateway, mark, fmt::join(machines, ", "));
    }
  }
}

void Engineer::audit() {
  for (const os::Address& gateway : studio_.gateway_addresses) audit_list(gateway);
  for (const auto& [mark, promise] : std::map(referee_.promises)) {
    if (promise.release != Release::kNever) continue;
    const auto outcome = process_.run(os::attempt(rerun(mark, any_gateway())));
    referee_.require(bool(outcome), "acknowledged mark {} cannot be re-run: {}", mark,
                     outcome ? "" : outcome.error().what());
  }
  protocol::GetStatus ask;
  auto status = process_.run(os::attempt(protocol::call(host_, any_gateway(), ask, kTimeout)));
  for (int index = 0; status && index < status->recorders_size(); ++index) {
    const auto& counters = status->recorders(index).usage().counters();
    if (counters.contains("evicted_bytes") && counters.at("evicted_bytes") > 0)
      referee_.reach("evicted");
  }
}

}  // namespace tickrec::simulation
