#include "rerun/source/cluster_recording.hpp"

#include <algorithm>
#include <bit>
#include <set>

#include "format/stripes.hpp"
#include "os/scope.hpp"
#include "protocol/edit_keys.hpp"
#include "protocol/gateway.pb.h"
#include "protocol/steps_lookup.hpp"

namespace tickrec::rerun {
namespace {

constexpr os::Duration kDirectoryEvery = std::chrono::milliseconds(400);
// Beyond reading it from a file: TLS and TCP at both ends within one machine, or else a gigabit
// link.
constexpr os::Duration kTimeToPassByte = std::chrono::nanoseconds(3);
constexpr os::Duration kTimeToSendByte = std::chrono::nanoseconds(8);
constexpr os::Duration kLongestLocalRoundTrip = std::chrono::microseconds(80);
// New connections carry about this much in their first round trip, and twice as much in each next.
constexpr uint64_t kBytesInFirstRound = 64 << 10;
// A holder that has restarted first has to verify the mark's objects.
constexpr os::Duration kTimeToList = std::chrono::seconds(10);
constexpr os::Duration kWaitForSplits = std::chrono::seconds(1);  // As long as a recorder allows.
// An older recorder answers at once, whatever it is asked to wait for.
constexpr os::Duration kShortestPoll = std::chrono::milliseconds(20);

using FoundSplits = std::optional<std::pair<os::Address, format::Hold>>;

os::Task<FoundSplits> await_splits_at(os::Host& host, os::Address holder, MarkId mark,
                                      bool arriving_will_do) {
  protocol::ListHolds question;
  question.set_arriving_splits_will_do(arriving_will_do);
  question.set_mark(mark.bytes());
  question.set_even_if_unsure(true);
  question.set_wait_for_splits(true);
  question.set_shortcut_wait_ms(kWaitForSplits / std::chrono::milliseconds(1));
  for (;;) {
    const auto reply = co_await protocol::call(host, holder, question, kTimeToList,
                                               protocol::lane_of(protocol::Locating::kCommand));
    const auto found =
        std::ranges::find(reply.holds(), format::Hold::SPLITS, &format::Hold::purpose);
    if (found != reply.holds().end()) co_return std::pair(holder, *found);
    if (reply.settled()) co_return std::nullopt;
    co_await os::sleep(host.loop, kShortestPoll);
  }
}

os::Task<FoundSplits> await_splits(os::Host& host, std::vector<os::Address> holders, MarkId mark,
                                   os::Time deadline) {
  os::Group<os::Address, FoundSplits> calls(host.loop);
  for (const os::Address& holder : holders)
    calls.add(holder, await_splits_at(host, holder, mark, deadline == os::kNever));
  while (auto listed = co_await calls.next(deadline)) {
    if (listed->outcome && *listed->outcome) co_return *listed->outcome;
  }
  co_return std::nullopt;
}

// The first reply that has the shortcut, held or arriving, or an empty one once `wait` has passed.
// It uses the fetcher's connections, which are then open in time.
os::Task<protocol::ListHolds::Reply> await_shortcut(os::Host& host,
                                                    std::vector<os::Address> holders, MarkId mark,
                                                    os::Duration wait) {
  const os::Time deadline = host.loop.now() + wait;
  protocol::ListHolds question;
  question.set_mark(mark.bytes());
  question.set_even_if_unsure(true);
  question.set_arriving_will_do(true);
  question.set_shortcut_wait_ms(std::chrono::ceil<std::chrono::milliseconds>(wait).count());
  os::Group<os::Address, protocol::ListHolds::Reply> calls(host.loop);
  for (const os::Address& to : holders)
    calls.add(to, protocol::call(host, to, question, 2 * kDirectoryEvery, os::Lane::kBulk));
  while (auto listed = co_await calls.next(deadline)) {
    if (!listed->outcome) continue;
    const protocol::ListHolds::Reply& reply = *listed->outcome;
    if (reply.has_arriving() || format::find_shortcut_hold(reply.holds()) != nullptr)
      co_return reply;
  }
  co_await os::sleep_until(host.loop, deadline);
  co_return protocol::ListHolds::Reply();
}

// From the first of its holders that has it whole.
os::Task<std::optional<format::Hold>> ask_for_hold(os::Host& host, MarkId mark,
                                                   protocol::DescribeMark::Hold wanted) {
  protocol::ListHolds question;
  question.set_mark(mark.bytes());
  question.set_even_if_unsure(true);
  os::Group<os::Address, protocol::ListHolds::Reply> calls(host.loop);
  for (const protocol::RecorderInfo& holder : wanted.holders()) {
    calls.add(holder.address(),
              protocol::call(host, holder.address(), question, kTimeToList, os::Lane::kBulk));
  }
  while (auto listed = co_await calls.next()) {
    if (!listed->outcome) continue;
    for (const format::Hold& hold : listed->outcome->holds()) {
      if (hold.id() == wanted.id()) co_return hold;
    }
  }
  co_return std::nullopt;
}

os::Task<protocol::DescribeMark::Reply> ask_until_confirmed(const Cluster& cluster, MarkId mark,
                                                            os::Duration patience) {
  os::Loop& loop = cluster.real.loop();
  protocol::DescribeMark request;
  request.set_mark(mark.hex());
  for (const os::Time deadline = loop.now() + patience;;) {
    protocol::DescribeMark::Reply reply = co_await cluster.gateways.call(request);
    if (reply.as_of().confirmed() || loop.now() >= deadline) co_return reply;
    co_await os::sleep(loop, kDirectoryEvery);
  }
}

protocol::LocateMark request_for(const std::string& mark) {
  protocol::LocateMark request;
  request.set_mark(mark);
  return request;
}

protocol::LocateMark::Reply with_a_holder(protocol::LocateMark::Reply reply,
                                          std::string_view mark) {
  if (reply.holds().empty())
    fail(Cause::kUnavailable, "no holder of mark {} is in reach; see `tickrec status`", mark);
  return reply;
}

std::string lack_of_window(StepRange steps) {
  return fmt::format("no copy of the window of {} is in reach", steps);
}

// Each of two askers may have heard a recorder that the other did not.
void add_to(protocol::LocateSteps::Reply& first, const protocol::LocateSteps::Reply& second) {
  std::set<Bytes> listed;
  for (const format::Piece& piece : first.pieces()) listed.insert(piece.SerializeAsString());
  for (const format::Piece& piece : second.pieces()) {
    if (!listed.contains(piece.SerializeAsString())) *first.add_pieces() = piece;
  }
  first.mutable_holders()->MergeFrom(second.holders());
  if (second.silent_holders() == 0) *first.mutable_log() = second.log();
  first.set_silent_holders(std::min(first.silent_holders(), second.silent_holders()));
}

// Of the windows that no holder has given.
std::vector<StepRange> still_wanted(const Cluster& cluster,
                                    const protocol::LocateMark::Reply& reply) {
  std::vector<StepRange> wanted;
  for (const format::Steps& steps : reply.missing_windows())
    wanted.push_back(format::to_range(steps));
  if (wanted.empty()) return wanted;
  auto described = cluster.real.run(
      os::attempt(ask_until_confirmed(cluster, MarkId(reply.holds(0).mark().id()), {})));
  if (!described) return wanted;
  std::erase_if(wanted, [&](StepRange steps) {
    size_t given_up = 0, others = 0;
    for (const protocol::DescribeMark::Hold& hold : described->holds()) {
      if (format::is_window(hold.purpose()) && format::to_range(hold.steps()) == steps)
        ++(is_given_up(hold, described->summary()) ? given_up : others);
    }
    return given_up > 0 && others == 0;
  });
  return wanted;
}

}  // namespace

bool is_given_up(const protocol::DescribeMark::Hold& hold, const protocol::MarkSummary& mark) {
  return hold.holders().empty() &&
         protocol::is_among_lost_holds(protocol::value_of(mark.facts(), protocol::kLostHoldsKey),
                                       hold.id());
}

protocol::DescribeMark::Reply describe_confirmed(const Cluster& cluster, const MarkId& mark) {
  Gaps gaps;
  protocol::DescribeMark::Reply described = describe_confirmed(cluster, mark, gaps);
  gaps.require_none();
  return described;
}

protocol::DescribeMark::Reply describe_confirmed(const Cluster& cluster, const MarkId& mark,
                                                 Gaps& gaps, os::Duration patience) {
  auto described = cluster.real.run(ask_until_confirmed(cluster, mark, patience));
  if (!described.as_of().confirmed())
    gaps.add("the ledger did not answer, so the mark may have newer edits or a wider window");
  return described;
}

std::unique_ptr<ClusterRecording> ClusterRecording::of_mark(const Cluster& cluster,
                                                            const std::string& mark) {
  Gaps gaps;
  auto recording = of_mark(cluster, mark, gaps);
  gaps.require_none();
  return recording;
}

std::unique_ptr<ClusterRecording> ClusterRecording::of_mark(const Cluster& cluster,
                                                            const std::string& mark, Gaps& gaps) {
  auto recording = std::make_unique<ClusterRecording>(cluster);
  recording->locate_mark(mark);
  for (const std::string& clause : recording->window_gaps_.clauses()) gaps.add(clause);
  return recording;
}

std::unique_ptr<ClusterRecording> ClusterRecording::of_located(
    const Cluster& cluster, protocol::LocateMark::Reply located) {
  if (located.holds().empty()) fail(Cause::kInvalid, "a mark that is located must have a hold");
  auto recording = std::make_unique<ClusterRecording>(cluster);
  recording->take_located(std::move(located));
  return recording;
}

std::unique_ptr<ClusterRecording> ClusterRecording::of_found_mark(const Cluster& cluster,
                                                                  const std::string& mark) {
  return of_located(
      cluster, with_a_holder(cluster.real.run(cluster.directory.find(request_for(mark))), mark));
}

std::unique_ptr<ClusterRecording> ClusterRecording::confirmed() const {
  auto reply = cluster_.real.run(cluster_.directory.confirm(located_mark_));
  return of_located(cluster_, with_a_holder(std::move(reply), to_hex(mark()->id())));
}

void ClusterRecording::locate_mark(const std::string& mark) {
  take_located(
      with_a_holder(cluster_.real.run(cluster_.directory.locate(request_for(mark))), mark));
}

void ClusterRecording::take_located(protocol::LocateMark::Reply reply) {
  settled_ = reply.settled();
  silent_recorders_ = reply.unheard();
  is_unconfirmed_ = !reply.confirmed();
  if (!holds().empty() && std::ssize(holds()) >= reply.holds_size()) return;
  window_gaps_ = {};
  for (const StepRange steps : still_wanted(cluster_, reply))
    window_gaps_.add(lack_of_window(steps));
  if (reply.missing_windows().empty() && reply.unheard() > 0) {
    window_gaps_.add(fmt::format("{} of the recorders cannot be heard, and may have a wider window",
                                 reply.unheard()));
  }
  choose_mark({reply.holds().begin(), reply.holds().end()}, {});
  add_holders(reply.holders());
  if (!reply.holders().empty()) holder_of_splits_ = reply.holders(0).address();
  located_mark_ = std::move(reply);
}

std::vector<format::Fact> ClusterRecording::facts() const {
  const auto described = describe_confirmed(cluster_, MarkId(mark()->id()));
  return {described.edits().begin(), described.edits().end()};
}

std::vector<format::Fact> ClusterRecording::gather(Gaps& gaps, bool only_windows) {
  const auto described = describe_confirmed(cluster_, MarkId(mark()->id()), gaps);
  const auto is_spare = [&](const protocol::DescribeMark::Hold& hold) {
    return only_windows && !format::is_window(hold.purpose());
  };
  find_holds(described, is_spare, gaps);
  return {described.edits().begin(), described.edits().end()};
}

void ClusterRecording::find_holds(
    const protocol::DescribeMark::Reply& described,
    const std::function<bool(const protocol::DescribeMark::Hold&)>& is_spare, Gaps& gaps) {
  const auto is_accounted_for = [&](const protocol::DescribeMark::Hold& hold) {
    return only_saves_time(hold.purpose()) || is_spare(hold) ||
           is_given_up(hold, described.summary()) || has_or_finds(hold);
  };
  if (std::ranges::all_of(described.holds(), is_accounted_for)) return;
  // It may have been moved or withdrawn since.
  const auto again = describe_confirmed(cluster_, MarkId(mark()->id()), gaps, {});
  for (const protocol::DescribeMark::Hold& hold : again.holds()) {
    if (is_accounted_for(hold)) continue;
    const StepRange steps = format::to_range(hold.steps());
    gaps.add(
        format::is_window(hold.purpose())
            ? lack_of_window(steps)
            : fmt::format("no copy of what is held beside the window, of {}, is in reach", steps));
  }
}

bool ClusterRecording::has_or_finds(const protocol::DescribeMark::Hold& wanted) {
  add_holders(wanted.holders());
  const auto will_do = [&](const format::Hold& hold) {
    const StepRange steps = format::to_range(hold.steps());
    return hold.id() == wanted.id() ||
           (format::is_window(hold.purpose()) && format::is_window(wanted.purpose()) &&
            steps.spanning(format::to_range(wanted.steps())) == steps);
  };
  if (std::ranges::any_of(holds(), will_do)) return true;
  auto found = cluster_.real.run(ask_for_hold(cluster_.real.host(), MarkId(mark()->id()), wanted));
  if (found) add_hold(*found);
  return found.has_value();
}

// The directory is asked only now and then, in case the shortcut went to other recorders.
void ClusterRecording::await_late_shortcut(os::Duration patience) {
  const os::Loop& loop = cluster_.real.loop();
  const os::Time deadline = loop.now() + patience;
  while (late_shortcut() && loop.now() < deadline) {
    const os::Duration wait = std::min(kDirectoryEvery, deadline - loop.now());
    const auto listed = cluster_.real.run(
        await_shortcut(cluster_.real.host(), holders_, MarkId(mark()->id()), wait));
    if (const format::Hold* held = format::find_shortcut_hold(listed.holds()))
      return add_hold(*held);
    if (listed.has_arriving()) return add_arriving_shortcut(listed.arriving());
    try {
      auto found = cluster_.real.run(cluster_.directory.find(request_for(to_hex(mark()->id()))));
      found.set_provisional(is_provisional());
      if (!found.holds().empty()) take_located(std::move(found));
    } catch (const Error&) {
      return;  // The window's hold is enough.
    }
  }
}

void ClusterRecording::look_for_splits(os::Duration patience) {
  cluster_.real.run(receive_splits(cluster_.real.loop().now() + patience + 2 * round_trip()));
}

os::Task<> ClusterRecording::receive_splits(os::Time deadline) {
  auto awaiting = await_splits(cluster_.real.host(), holders_, MarkId(mark()->id()), deadline);
  FoundSplits found = co_await awaiting;
  if (!found) co_return;
  holder_of_splits_ = found->first;
  *located_mark_.add_holds() = found->second;
  auto& holders = *located_mark_.mutable_holders();
  for (int place = 1; place < holders.size(); ++place) {
    if (holders[place].address() == holder_of_splits_) holders.SwapElements(0, place);
  }
  add_hold(std::move(found->second));
}

os::Duration ClusterRecording::round_trip() const {
  return protocol::round_trip_to(cluster_.real.host(), holders_);
}

os::Duration ClusterRecording::time_to_fetch(const std::vector<protocol::Wanted>& wanted) const {
  uint64_t bytes = 0;
  for (const protocol::Wanted& object : wanted) {
    if (!cluster_.cache || !cluster_.cache->may_have(object.id)) bytes += object.bytes;
  }
  const os::Duration per_byte =
      round_trip() > kLongestLocalRoundTrip ? kTimeToSendByte : kTimeToPassByte;
  return Recording::time_to_fetch(wanted) + per_byte * bytes +
         round_trip() * std::bit_width(bytes / kBytesInFirstRound);
}

// The other holders may have some of those objects, for the mark's base or its shortcut.
void ClusterRecording::name_holder_of_splits(std::vector<protocol::Wanted>& wanted) const {
  if (splits() == nullptr || wanted.empty()) return;
  std::set<BytesView> only_there;
  for (const format::Piece& point : points())
    only_there.insert(point.objects().begin(), point.objects().end());
  const auto erase_objects_of = [&](const auto& pieces) {
    for (const format::Piece& piece : pieces) {
      for (const Bytes& id : piece.objects()) only_there.erase(id);
    }
  };
  for (const format::Hold& hold : holds()) {
    if (&hold != splits()) erase_objects_of(hold.pieces());
    erase_objects_of(hold.hints());
  }
  using Where = protocol::Wanted::Where;
  const auto& stripes = splits()->stripes();
  for (protocol::Wanted& object : wanted) {
    if (!only_there.contains(object.id.view())) continue;
    if (stripes.empty()) {
      object.holder = holder_of_splits_;
      if (!settled_) object.where = Where::kOnItsWayThere;
    } else {
      object.holder =
          stripes[static_cast<int>(format::stripe_of(object.id.view(), stripes.size()))];
      object.where = settled_ ? Where::kOnlyThere : Where::kOnItsWayThere;
    }
  }
  // That holder then leaves the rest to the others.
  if (stripes.empty())
    std::ranges::stable_partition(wanted,
                                  [](const auto& object) { return !object.holder.empty(); });
}

std::unique_ptr<ClusterRecording> ClusterRecording::of_session(const Cluster& cluster,
                                                               const std::string& session,
                                                               StepRange steps) {
  auto recording = std::make_unique<ClusterRecording>(cluster);
  recording->located_.emplace(steps, recording->locate(session, steps));
  return recording;
}

void ClusterRecording::want_every_piece() {
  wants_every_piece_ = true;
  located_.reset();
  silent_recorders_ = 0;
}

Recording::Found ClusterRecording::locate(const std::string& session, StepRange steps) {
  protocol::LocateSteps request;
  request.set_session(session);
  *request.mutable_steps() = format::to_steps(steps);
  request.set_every_piece(wants_every_piece_);
  auto reply = cluster_.real.run(cluster_.directory.locate(request));
  // Only a gateway knows which of the silent recorders have the session. They may only be slow.
  // Once one has stayed silent the answer is partial anyway, so nobody is waited for again.
  if (wants_every_piece_ && reply.silent_holders() > 0) {
    request.set_wait_for_slow(silent_recorders_ == 0);
    auto known = cluster_.real.run(os::attempt(
        cluster_.gateways.call(request, kTimeToConfirm + protocol::kTimeForSlowRecorder)));
    if (!known && request.wait_for_slow())
      known = cluster_.real.run(os::attempt(cluster_.directory.locate(request)));
    if (known) add_to(reply, *known);
  }
  silent_recorders_ = std::max(silent_recorders_, reply.silent_holders());
  if (session_.id().empty()) session_ = reply.session();
  log_account_ = reply.log();
  return {.pieces = {reply.pieces().begin(), reply.pieces().end()},
          .new_holders = add_holders(reply.holders()),
          .is_all = reply.silent_holders() == 0};
}

Recording::Found ClusterRecording::look_for(StepRange steps) {
  if (located_ && located_->first == steps) return std::move(located_->second);
  try {
    return locate(to_hex(session_.id()), steps);
  } catch (const Error& error) {
    // What the mark's holds name may still be enough.
    if (error.cause() == Cause::kDenied) throw;
    if (wants_every_piece_ && error.cause() == Cause::kUnavailable)
      silent_recorders_ = std::max(silent_recorders_, 1U);
    return {.is_all = error.cause() != Cause::kUnavailable};
  }
}

bool ClusterRecording::add_holders(
    const google::protobuf::RepeatedPtrField<protocol::RecorderInfo>& holders) {
  const size_t before = holders_.size();
  for (const protocol::RecorderInfo& holder : holders) {
    if (std::ranges::count(holders_, holder.address()) == 0) holders_.push_back(holder.address());
  }
  if (holders_.size() > before) fetcher_.reset();
  return holders_.size() > before;
}

protocol::Fetcher& ClusterRecording::fetcher() {
  if (!fetcher_) {
    const std::chrono::milliseconds age(
        mark() ? cluster_.real.loop().unix_ms() - mark()->made_unix_ms() : 0);
    fetcher_.emplace(cluster_.real.host(), holders_, protocol::deference_of_mark(age),
                     session().id());
  }
  return *fetcher_;
}

// Leaves in `wanted` what the cache lacks, and returns what is to take those.
protocol::Fetcher::Take ClusterRecording::take_cached(std::vector<protocol::Wanted>& wanted,
                                                      const protocol::Fetcher::Take& take) const {
  const std::optional<ObjectCache>& cache = cluster_.cache;
  std::erase_if(wanted, [&](const protocol::Wanted& object) {
    std::optional<format::Object> cached = cache ? cache->find(object.id) : std::nullopt;
    if (cached) take(*cached);
    return cached.has_value();
  });
  return [&cache, &take](format::Object object) {
    if (cache) cache->keep(object);
    take(std::move(object));
  };
}

std::vector<ObjectId> ClusterRecording::fetch(std::vector<protocol::Wanted> wanted,
                                              const protocol::Fetcher::Take& take,
                                              os::Duration patience) {
  const protocol::Fetcher::Take keep_and_take = take_cached(wanted, take);
  name_holder_of_splits(wanted);
  return cluster_.real.run(fetcher().fetch(std::move(wanted), keep_and_take, patience));
}

void ClusterRecording::fetch_in_reach(std::vector<protocol::Wanted> wanted,
                                      const protocol::Fetcher::Take& take) {
  const protocol::Fetcher::Take keep_and_take = take_cached(wanted, take);
  const unsigned in_doubt = cluster_.real.run(
      fetcher().fetch_in_reach(std::move(wanted), keep_and_take, protocol::kTimeForSlowRecorder));
  silent_recorders_ = std::max(silent_recorders_, in_doubt);
  has_missed_objects_ |= in_doubt > 0;
}

}  // namespace tickrec::rerun
