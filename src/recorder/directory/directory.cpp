#include "recorder/directory/directory.hpp"

#include <algorithm>
#include <ranges>

#include "protocol/seeds.hpp"
#include "recorder/directory/holdings.hpp"

namespace tickrec::recorder {
namespace {

using namespace std::chrono_literals;
using protocol::AskRegistrar;
using protocol::Findings;
using protocol::Subject;

// A look-up may overtake the news of a mark that has just been acknowledged, so registrars wait
// for most of this time.
constexpr std::chrono::milliseconds kFindTime = 500ms;
// Once one holder is known, news of the others has this long to reach a registrar, and the other
// registrars this long to answer. Any that takes longer has probably met a silent hop.
constexpr os::Duration kTimeForOtherHolders = 70ms;
constexpr os::Duration kTimeForOtherRegistrars = 20ms;
// A small fleet has no registrars, and is asked whole.
constexpr std::chrono::milliseconds kSmallFindTime = 150ms;
// Enough for a survey to find its way round several silent recorders.
constexpr std::chrono::milliseconds kAlarmTime = 3s;
// A room sends its log every second.
constexpr os::Duration kStreamIdle = 5s;
// A room that is restarted should find its map where it left it. This many fill half of a small
// recorder, so older ones have probably been evicted.
constexpr size_t kRecentMaps = 32;
constexpr os::Duration kRosterPeriod = 1s;
constexpr os::Duration kFirstForgetPause = 2s;
// Presses wait for this, once a dead zone has been given up.
constexpr os::Duration kLongestForgetPause = 10s;

}  // namespace

Directory::Directory(os::Host& host, Store& store, const protocol::RecorderInfo& self,
                     const RecorderOptions& options, Owner owner)
    : host_(host),
      store_(store),
      self_(self),
      copies_(options.copies),
      large_bytes_(options.large_bytes),
      owner_(std::move(owner)),
      roster_(host.loop, self),
      registry_(host.loop),
      overlay_(host, roster_, store.neighbours.seeds(), options.small_fleet),
      announcer_(host, store, roster_, overlay_, registry_),
      surveyor_(host, roster_, overlay_, std::bind_front(&Directory::find_here, this),
                options.copies),
      placer_(host, roster_, overlay_, surveyor_, std::bind_front(&Directory::load, this),
              owner_.is_stranger, options.copies),
      delegates_(host, roster_, overlay_, options.largest_without_delegates),
      tasks_(host.loop) {
  roster_.merge(store.neighbours.members());
  tasks_.spawn(keep_roster());
  tasks_.spawn(forget_departed());
}

os::Task<protocol::Find::Reply> Directory::answer(protocol::Find request) {
  protocol::Find::Reply reply;
  if (request.only_here()) {
    *reply.mutable_findings() = co_await find_here(request.subject());
    reply.set_only_here(true);
    co_return reply;
  }
  reply = co_await ask_registrars(request.subject());
  if (overlay_.is_small()) co_return reply;
  std::vector<os::Address> heard;
  for (const auto& [distance, link] : overlay_.links()) {
    if (!link.silent) heard.push_back(link.address);
  }
  reply.set_cut_off(2 * heard.size() < overlay_.links().size());
  if (request.wants_members()) reply.mutable_members()->Add(heard.begin(), heard.end());
  co_return reply;
}

os::Task<protocol::Survey::Reply> Directory::answer(protocol::Survey request) {
  std::ignore = IdRange(request.subject());
  const std::chrono::milliseconds time(request.time_ms());
  protocol::Survey::Reply reply;
  *reply.mutable_findings() = co_await surveyor_.survey(request.subject(), time);
  co_return reply;
}

os::Task<protocol::Place::Reply> Directory::answer(protocol::Place request) {
  return placer_.place(std::move(request));
}

os::Task<protocol::Gossip::Reply> Directory::answer(protocol::Gossip request) {
  protocol::Gossip::Reply reply = overlay_.answer(request);
  reply.set_streams(streams_.size());
  co_return reply;
}

os::Task<protocol::Announce::Reply> Directory::answer(protocol::Announce request) {
  for (auto& news : *request.mutable_news()) announcer_.pass_on(std::move(news));
  co_return protocol::Announce::Reply();
}

os::Task<protocol::SurveyArc::Reply> Directory::answer(protocol::SurveyArc request) {
  return surveyor_.survey_arc(std::move(request));
}

os::Task<protocol::PlaceNear::Reply> Directory::answer(protocol::PlaceNear request) {
  return placer_.place_near(std::move(request));
}

os::Task<protocol::GetLoad::Reply> Directory::answer(protocol::GetLoad /*request*/) {
  co_return load();
}

os::Task<Findings> Directory::find(Subject subject) {
  protocol::Find::Reply reply = co_await ask_registrars(std::move(subject));
  co_return std::move(*reply.mutable_findings());
}

os::Task<protocol::Find::Reply> Directory::ask_registrars(Subject subject) {
  const IdRange range(subject);
  if (roster_.size() < copies_)
    fail(Cause::kUnavailable, "this recorder does not know the others yet");
  protocol::Find::Reply reply;
  Findings& found = *reply.mutable_findings();
  if (overlay_.is_small()) {
    found = co_await surveyor_.survey(std::move(subject), kSmallFindTime);
    co_return reply;
  }
  const os::Time began = host_.loop.now();
  os::Group<unsigned, AskRegistrar::Reply> calls(host_.loop);
  for (unsigned registrar = 0; registrar < kRegistrars; ++registrar) {
    AskRegistrar request;
    request.mutable_route()->set_key(registrar_key(range.lowest, registrar));
    request.mutable_route()->set_time_ms(kFindTime.count());
    *request.mutable_subject() = subject;
    calls.add(registrar, answer(std::move(request)));
  }
  unsigned late = 0;
  for (os::Time enough = os::kNever; !has_every_holder(found);) {
    if (!found.matches().empty())
      enough = std::min(enough, host_.loop.now() + kTimeForOtherRegistrars);
    auto finished = co_await calls.next(enough);
    if (!finished) break;
    if (finished->outcome) protocol::merge(found, finished->outcome->findings());
    // A reply is also empty, but quick, for a prefix that is too short.
    if (!finished->outcome ||
        (!finished->outcome->has_findings() && host_.loop.now() > began + kFindTime / 2))
      ++late;
  }
  reply.set_late(late == kRegistrars);  // Two silent machines can stop only two of the routes.
  co_return reply;
}

os::Task<std::vector<os::Address>> Directory::others_with(Subject subject) {
  const Findings found = co_await find(std::move(subject));
  std::vector<os::Address> others;
  for (const protocol::Match& match : found.matches())
    std::ranges::remove_copy(match.holders(), std::back_inserter(others), self_.address());
  co_return others;
}

bool Directory::has_every_holder(const Findings& findings) const {
  return std::ranges::any_of(findings.matches(), [&](const protocol::Match& match) {
    return std::cmp_greater_equal(match.holders_size(), copies_);
  });
}

os::Task<AskRegistrar::Reply> Directory::answer(AskRegistrar request) {
  return overlay_.route<AskRegistrar>(std::move(request),
                                      std::bind_front(&Directory::read_registry, this));
}

os::Task<AskRegistrar::Reply> Directory::read_registry(AskRegistrar request) {
  const IdRange range(request.subject());
  // A short prefix reaches into another registrar's keys, where it may have a second match.
  const Key first = request.route().key() - roster_.own_key();
  const Key width = registrar_key(range.highest, 0) - registrar_key(range.lowest, 0);
  const auto next = roster_.ring().upper_bound(first);
  AskRegistrar::Reply reply;
  if (width >= (next == roster_.ring().end() ? 0 : next->first) - first) co_return reply;

  os::Time deadline =
      host_.loop.now() + std::min(kFindTime, std::chrono::milliseconds(request.route().time_ms()));
  for (;; co_await registry_.changed().wait_until(deadline)) {
    const Findings& found = *reply.mutable_findings() = registry_.find(range);
    if (has_every_holder(found) || host_.loop.now() >= deadline) co_return reply;
    if (!found.matches().empty())
      deadline = std::min(deadline, host_.loop.now() + kTimeForOtherHolders);
  }
}

os::Task<Findings> Directory::find_here(Subject subject) {
  if (subject.copies_lost()) last_alarm_ = host_.loop.now();
  Findings found = co_await find_in(store_, IdRange(subject), roster_.self().recorder().address());
  if (found.matches_size() == 1 && has(store_, found.matches(0).id()))
    announcer_.repeat(found.matches(0).id());
  if (subject.wants_room()) {
    protocol::GetLoad::Reply own = load();
    own.clear_streams();
    own.clear_recent_maps();
    if (!own.closed() && own.free_share_bytes() > 0) *found.add_roomiest() = std::move(own);
  }
  co_return found;
}

std::vector<os::Address> Directory::others() const {
  std::vector<os::Address> others;
  if (roster_.size() == 1 && !overlay_.contact().empty()) others.push_back(overlay_.contact());
  for (const auto& [distance, member] :
       roster_.ring() | std::views::drop(1) | std::views::take(2 * copies_ - 1))
    others.push_back(member.recorder().address());
  return others;
}

std::vector<os::Address> Directory::staying() const {
  std::vector<os::Address> addresses;
  for (const auto& [distance, member] : roster_.ring() | std::views::drop(1)) {
    if (!member.draining()) addresses.push_back(member.recorder().address());
  }
  return addresses;
}

std::vector<os::Address> Directory::answering() {
  std::vector<os::Address> addresses;
  for (const auto& [distance, link] : overlay_.links()) {
    if (link.streams && !link.silent) addresses.push_back(link.address);
  }
  return addresses;
}

std::set<os::Address> Directory::linked() {
  std::set<os::Address> addresses;
  for (const auto& [distance, link] : overlay_.links()) {
    if (!link.silent || !roster_.ring().at(distance).draining()) addresses.insert(link.address);
  }
  return addresses;
}

std::optional<os::Address> Directory::follower() {
  const std::set<os::Address> addresses = linked();
  const auto distance = std::bind_front(&Roster::distance_to, &roster_);
  if (addresses.empty()) return std::nullopt;
  return *std::ranges::min_element(addresses, {}, distance);
}

os::Task<> Directory::raise_alarm() {
  Subject subject = protocol::subject_of(MarkId().hex(), Subject::MARK);
  subject.set_copies_lost(true);
  co_await surveyor_.survey(std::move(subject), kAlarmTime);
}

os::Task<bool> Directory::hears_half() {
  Subject nothing = protocol::subject_of(MarkId().hex(), Subject::MARK);
  const Findings found = co_await surveyor_.survey(std::move(nothing), kAlarmTime);
  co_return found.answered() >= protocol::silent_in(found, copies_);
}

bool Directory::needs_admission(const protocol::Store& request) const {
  if (!stream_limit_.may_be_reached() || request.repair() || request.ended()) return false;
  const SessionId session(request.session().id());
  return !streams_.contains(session) && store_.history.find(session) == nullptr;
}

void Directory::note_stream(const protocol::Store& request) {
  if (request.repair()) return;
  const SessionId session(request.session().id());
  const uint64_t map = key_of(request.session().map());
  if (streams_.insert_or_assign(session, Stream{map, host_.loop.now()}).second) {
    std::erase(recent_maps_, map);
    if (recent_maps_.size() == kRecentMaps) recent_maps_.erase(recent_maps_.begin());
    recent_maps_.push_back(map);
  }
  if (request.ended()) streams_.erase(session);
}

bool Directory::is_streaming(const SessionId& session) const {
  const auto* const stored = store_.history.find(session);
  return stored != nullptr && !stored->ended() && streams_.contains(session);
}

protocol::GetLoad::Reply Directory::load() {
  protocol::GetLoad::Reply load;
  *load.mutable_recorder() = roster_.self().recorder();
  for (const auto& [session, stream] : streams_) {
    protocol::GetLoad::Stream& listed = *load.add_streams();
    listed.set_session(key_of(session.view()));
    listed.set_map(stream.map);
  }
  load.mutable_recent_maps()->Add(recent_maps_.begin(), recent_maps_.end());
  const auto share_bytes = static_cast<double>(store_.share_bytes());
  load.set_share_used(share_bytes > 0 ? store_.holds.held_bytes() / share_bytes : 1);
  load.set_free_share_bytes(store_.share_bytes() -
                            std::min(store_.share_bytes(), store_.holds.held_bytes()));
  if (const auto origin = owner_.admitted_to()) load.set_admitted_to(*origin);
  load.set_closed(owner_.draining() || !store_.reclaimer.trouble().empty());
  load.set_is_large(store_.holds.all_held_bytes() >= large_bytes_);
  load.set_slow_disk(store_.volume.health().syncs().is_slow());
  load.set_full(load.closed() && !owner_.draining() && store_.volume.health().failure().empty());
  return load;
}

// Gateways name a few neighbours, which is how a recorder without seeds meets the rest.
os::Task<> Directory::keep_roster() {
  for (uint64_t saved = roster_.changes();;) {
    const uint64_t before = roster_.changes();
    for (const auto& neighbour : store_.neighbours.list()) roster_.expect(neighbour);
    // This folder was a copy, so what seemed to be its old addresses are other recorders'.
    const bool has_new_id = self_.id() != roster_.self().recorder().id();
    if (has_new_id) overlay_.meet(roster_.former_addresses());
    roster_.describe_self(self_, owner_.draining());
    if (roster_.changes() != before) overlay_.wake();
    if (std::exchange(saved, roster_.changes()) != roster_.changes())
      store_.neighbours.save(roster_.all());
    const os::Time now = host_.loop.now();
    std::erase_if(streams_,
                  [&](const auto& entry) { return now - entry.second.heard > kStreamIdle; });
    co_await store_.neighbours.named().wait_for(kRosterPeriod);
  }
}

// Silence alone never takes a recorder off the roster (rule 15). The one before it asks a gateway,
// which knows whether it was drained, and whether any mark still depends on it.
os::Task<> Directory::forget_departed() {
  for (os::Duration pause = kFirstForgetPause;;) {
    co_await os::sleep(host_.loop, pause);
    protocol::ListForgotten question;
    for (const auto& [distance, link] : overlay_.links()) {
      if (!link.silent) break;
      // A backup's gateway knows nothing of the folders that were not copied.
      if (owner_.draining() && is_disowned(link.address)) continue;
      *question.add_recorders() = roster_.ring().at(distance).recorder();
    }
    pause = question.recorders().empty() ? kFirstForgetPause
                                         : std::min(pause + pause / 2, kLongestForgetPause);
    if (question.recorders().empty()) continue;
    protocol::Gateways gateways(host_, owner_.gateways);
    auto forgotten = co_await os::attempt(gateways.call(question, pause, pause));
    if (!forgotten) continue;
    for (const os::Address& address : forgotten->addresses()) roster_.forget(address);
    for (const os::Address& address : forgotten->drained()) roster_.note_drained(address);
  }
}

}  // namespace tickrec::recorder
