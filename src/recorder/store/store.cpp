#include "recorder/store/store.hpp"

#include "base/log.hpp"
#include "base/text.hpp"
#include "format/hold_ranges.hpp"
#include "format/remakeable.hpp"
#include "protocol/copies.hpp"
#include "recorder/store/recovery.hpp"
#include "recorder/store/requests.hpp"

namespace tickrec::recorder {
namespace {

using namespace std::chrono_literals;
using protocol::Keep;

// What the chores expire lives for ten seconds or more.
constexpr os::Duration kChorePeriod = 1s;
// Longer than gateways leave a new recorder alone, or pause between rounds of balancing.
constexpr os::Duration kSettlingTime = 5s;
// An empty one may have come back with the gateways, which first have to catch up.
constexpr os::Duration kSettlingTimeIfEmpty = 15s;
// To consult the archive, verify, purge, thin the bin, make room and sync, with setbacks.
constexpr int kMostWaits = 20;
// A large write waits for a sync once this much is unsynced, which a mark's sync would have to
// write.
constexpr uint64_t kBulkBytes = 64 * limits::kKiB;
constexpr uint64_t kMostUnsyncedBytes = 4 * limits::kMiB;
// A repair brings old tombstones by the million. Past this many, they do not wait in memory.
constexpr uint64_t kMostOldTombstones = 10'000;
// A playtest's marks are alike in size, and one import should not keep room free for good.
constexpr os::Duration kWindowSizeMemory = 1h;
// Between turns, calls are served.
constexpr size_t kReviewsPerTurn = 1000;

// How much of the share a hold must leave free. A window often shares its base and costs little,
// so windows would fit long after their shortcuts did not, and those marks be slow to re-run.
uint64_t kept_for_shortcuts(const format::Hold& hold, const SharedLists& lists,
                            uint64_t share_bytes) {
  constexpr uint64_t kWorlds = 4;
  constexpr uint64_t kMostPercent = 5;
  if (hold.purpose() == format::Hold::SHORTCUT) return 0;
  // The session names its world's size at step 0, and the world may have grown since.
  uint64_t world_bytes = hold.session().world_bytes();
  for (const format::Piece& piece : hold.pieces()) {
    if (piece.kind() == format::Piece::BASE) world_bytes = std::max(world_bytes, piece.bytes());
  }
  for (const auto& list : lists) world_bytes = std::max(world_bytes, list->sums.largest_base_bytes);
  return kWorlds * std::min(world_bytes, share_bytes / 100 * kMostPercent / kWorlds);
}

}  // namespace

// One Keep call.
struct Store::Attempt {
  format::Hold hold;
  SharedLists lists;
  Bytes payload;
  std::vector<format::Object> objects;
  bool repair;
  bool may_prove_spare;
  bool yields;
  uint64_t most_held_bytes;
  int purges_left = 0;
  int thinnings_left = 0;
  int page_ins_left = kMostWaits / 2;
  bool has_purged = false;
  bool awaits_purge = false;
  bool bin_is_in_the_way = false;
  bool disk_is_full = false;
  std::string why_over_quota;
  uint64_t archive_generation = 0;  // The one that was consulted.
};

Store::Store(os::Host& host, const os::Path& folder, uint64_t budget_bytes, double mark_share,
             os::Duration tombstone_recency, unsigned cores)
    : volume(host, folder, budget_bytes),
      objects(volume),
      lists(objects),
      teams(host.loop, volume, objects),
      pools(host.random, volume, objects),
      catalogue(host.loop, volume, objects, teams, pools),
      history(host.loop, volume, objects, catalogue, changes),
      tombstones(host, folder, volume, changes),
      holds(host.loop, volume, objects, teams, catalogue, changes),
      neighbours(host.loop, volume),
      pager(host.loop, *this),
      reclaimer(host.loop, volume, history, holds, catalogue, pager, changes,
                [this] { return share_bytes(); }),
      loop_(host.loop),
      tombstone_recency_(tombstone_recency),
      mark_share_(mark_share),
      largest_window_(host.loop, kWindowSizeMemory),
      hashers_(host.loop, cores),
      archive_due_(host.loop),
      tasks_(host.loop) {}

os::Task<> Store::open(PagingOptions paging) {
  co_await recover(*this);
  history.expire();
  holds.expire();
  most_admitted_bytes_ = holds.held_bytes();
  pager.start(paging);
  reclaimer.start();
  settled_at_ = loop_.now() + kSettlingTime;
  if (holds.size() == 0) new_until_ = loop_.now() + kSettlingTimeIfEmpty;
  tasks_.spawn(look_after());
  tasks_.spawn(archive_tombstones());
}

os::Task<Store::Stored> Store::store(protocol::Store request) {
  const Pager::Use use = co_await pager.use(SessionId(request.session().id()));
  Stored stored;
  if (request.repair() && would_be_evicted_first(request)) co_return stored;
  const std::vector<format::Object> offered = co_await hashers_.take(*request.mutable_objects());
  if (!request.repair()) stored.passed_over = pass_over_bases_without_room(request);
  const uint64_t bytes =
      objects.cost(offered) + (request.pieces().empty() ? 0 : request.ByteSizeLong());
  // Gateways have found no other place for it, and send no repairs to a recorder that refuses.
  if (thin_bin && excess_bin_bytes() > 0 &&
      holds.all_held_bytes() + keeper_bytes + bytes > volume.capacity().for_later_bases())
    co_await thin_bin(excess_bin_bytes() + bytes, true);
  if (request.backlog()) co_await reclaimer.admit_backlog(bytes);
  const os::Outcome<> room =
      co_await os::attempt(reclaimer.make_room(bytes, Reclaimer::Writer::kStream));
  if (!room) {
    if (request.ended()) history.end(SessionId(request.session().id()));
    throw Error(room.error());
  }
  stored.missing = history.store(request, offered);
  if (const auto found = history.sessions().find(SessionId(request.session().id()));
      found != history.sessions().end())
    log_steps_without_base(found->second, stored.passed_over);
  if (note_streamed(bytes)) co_await os::attempt(sync_streamed(offered));
  co_return stored;
}

bool Store::note_streamed(uint64_t bytes) {
  streamed_bytes_ += bytes;
  return bytes >= kBulkBytes && streamed_bytes_ - synced_bytes_ > kMostUnsyncedBytes;
}

os::Task<> Store::supply(std::span<const format::Object> made, bool is_awaited) {
  const uint64_t bytes = objects.cost(made);
  co_await reclaimer.make_room(bytes, Reclaimer::Writer::kStream);
  objects.put(made, ObjectTable::Arrival::kStream);
  if (!is_awaited && note_streamed(bytes)) co_await os::attempt(sync_streamed(made));
}

os::Task<> Store::add_made_base(SessionId id, format::Packed first_base) {
  const Pager::Use use = co_await pager.use(id);
  // What is here already must not be evicted to make room for the rest.
  const Pins pins(objects, first_base.piece);
  const uint64_t bytes = objects.cost(first_base.objects) + first_base.piece.ByteSizeLong();
  // A reader is worth no live session's last base or log.
  if (!reclaimer.admit_base(bytes, /*is_first=*/false))
    fail(Cause::kDiskFull, "the recorder has no room for it");
  co_await reclaimer.make_room(bytes, Reclaimer::Writer::kStream);
  const StoredSession* session = history.find(id);
  if (session == nullptr) co_return;
  // That keeps the recipe. But a live room may send the same base, and would then count on it.
  if (!session->live) format::inherit_remakeable(first_base.piece, first_base.piece);
  protocol::Store request;
  *request.mutable_session() = session->info();
  *request.add_pieces() = std::move(first_base.piece);
  request.set_repair(true);
  history.store(request, first_base.objects);
}

// What has been evicted needs no sync, and what has been lost changes the reply's `boot`.
os::Task<uint32_t> Store::count_synced(SessionId id, std::vector<format::Piece> pieces,
                                       bool waits) {
  const StoredSession* session = history.find(id);
  std::vector<Place> unsynced;
  const auto add = [&](const Resident& record) {
    if (record.placed() && !record.synced()) unsynced.push_back(record.place());
  };
  if (session != nullptr && !pieces.empty()) add(session->record);
  for (uint32_t i = 0; session != nullptr && i < pieces.size(); ++i) {
    if (const StoredPiece* piece = session->find(pieces[i])) {
      add(*piece);
      std::ranges::move(piece->pins.unsynced(), std::back_inserter(unsynced));
    }
    if (!waits && !unsynced.empty()) co_return i;
  }
  co_await volume.sync(std::move(unsynced));
  co_return pieces.size();
}

// The log cannot be made again, and a base can, so no base may be why a stream is refused.
std::vector<Step> Store::pass_over_bases_without_room(protocol::Store& request) {
  std::vector<Step> out_of_reach;
  const SessionId id(request.session().id());
  const auto is_passed_over = [&](const format::Piece& piece) {
    if (piece.kind() != format::Piece::BASE || objects.has_all(piece)) return false;
    const StoredSession* session = history.find(id);
    const bool is_first = session == nullptr || !session->leads_to(Step(piece.steps().first()));
    if (reclaimer.admit_base(objects.missing_bytes(piece), is_first)) return false;
    history.abandon(id, piece);
    if (is_first) out_of_reach.emplace_back(piece.steps().first());
    return true;
  };
  auto& pieces = *request.mutable_pieces();
  pieces.erase(std::remove_if(pieces.begin(), pieces.end(), is_passed_over), pieces.end());
  return out_of_reach;
}

// A copy keeps its age, so on a full disk it may be the very history that must make room for it.
bool Store::would_be_evicted_first(const protocol::Store& request) const {
  uint64_t bytes = 0;
  for (const format::Piece& piece : request.pieces())
    bytes += objects.has_all(piece) ? 0 : piece.bytes();
  if (bytes == 0 || !reclaimer.must_evict_for(bytes)) return false;
  if (reclaimer.is_tight()) return true;
  // The oldest log may be a live session's, which stays however far eviction has come.
  const int64_t oldest_unix_ms =
      std::max(history.oldest_log_unix_ms(), request.ended() ? history.evicted_until_unix_ms() : 0);
  return oldest_unix_ms != 0 &&
         std::cmp_greater(request.age_ms(), std::max<int64_t>(loop_.unix_ms() - oldest_unix_ms, 0));
}

// A mark's sync queues behind all that the disk has yet to write, so bulk senders are held back.
os::Task<> Store::sync_streamed(std::span<const format::Object> latest) {
  const uint64_t streamed_bytes = streamed_bytes_;
  std::vector<Place> places;
  for (const format::Object& object : latest) {
    if (objects.has(object.id())) places.push_back(objects.find(object.id())->place());
  }
  co_await volume.sync(std::move(places));
  synced_bytes_ = std::max(synced_bytes_, streamed_bytes);
}

// Rule 45. It is stored by its ranges, whether or not it came so.
bool Store::take_hold(Keep& request, Attempt& attempt) {
  format::RangedHold ranged = format::with_ranges(std::move(*request.mutable_hold()));
  std::ranges::move(take_objects(*request.mutable_lists()), std::back_inserter(ranged.lists));
  SharedLists offered;
  for (const format::Object& list : ranged.lists) offered.push_back(lists.add(list));
  std::optional<SharedLists> named = lists.of(ranged.hold);
  if (!named) return false;
  attempt.lists = std::move(*named);
  attempt.hold = std::move(ranged.hold);
  attempt.payload = attempt.hold.SerializeAsString();
  uint64_t bytes = attempt.payload.size();
  for (const auto& list : attempt.lists) bytes += list->object_bytes;
  check_hold_size(bytes);
  return true;
}

std::vector<format::Object> Store::unwritten(const SharedLists& named) const {
  std::vector<format::Object> found;
  for (const auto& list : named) {
    if (!objects.has(list->id)) found.push_back(list->object());
  }
  return found;
}

os::Task<Keep::Reply> Store::keep(Keep request) {
  const Pager::Use use = co_await pager.use(SessionId(request.hold().session().id()));
  note_room();
  if (request.repair() && !request.team().empty()) meet_team(request.team(), false);
  Attempt attempt;
  if (!take_hold(request, attempt)) {
    Keep::Reply reply;
    reply.set_answer(Keep::Reply::MISSING);
    reply.set_lacks_lists(true);
    co_return reply;
  }
  attempt.objects = co_await hashers_.take(*request.mutable_objects());
  attempt.most_held_bytes = most_held_bytes(request, attempt);
  attempt.repair = request.repair();
  attempt.may_prove_spare = request.repair() && request.may_prove_spare();
  attempt.yields = request.repair() && request.yields();
  // One for its estimated size, and one for its real size.
  attempt.purges_left = request.repair() ? 0 : 2;
  attempt.thinnings_left = attempt.yields ? 0 : 2;

  for (int waits = 0; waits < kMostWaits; ++waits) {
    Progress progress = advance(attempt);
    if (auto* wait = std::get_if<os::Task<>>(&progress)) {
      co_await *wait;
      continue;
    }
    Keep::Reply reply;
    reply.set_answer(std::get<Keep::Reply::Answer>(progress));
    if (reply.answer() == Keep::Reply::MISSING) {
      for (const ObjectId& id : holds.find(HoldId(attempt.hold.id()))->pins.missing()) {
        reply.add_missing(id.bytes());
      }
    }
    reply.set_binned(holds.is_binned(MarkId(attempt.hold.mark().id())));
    reply.set_held_bytes(holds.held_bytes());
    reply.set_share_bytes(share_bytes());
    if (attempt.bin_is_in_the_way) {
      reply.set_held_bytes(holds.all_held_bytes());  // Or its maker would wait for marks to move.
      reply.set_why_full(
          "released marks fill the recorder, and the ledger has not purged them; see 'tickrec "
          "status'");
      reply.set_awaits_purge(attempt.awaits_purge);
    }
    if (!attempt.why_over_quota.empty()) {
      reply.set_over_quota(true);
      reply.set_why_full(attempt.why_over_quota);
    }
    if (attempt.disk_is_full) reply.set_why_full(volume.why_full());
    co_return reply;
  }
  fail(Cause::kUnavailable, "the recorder's disk is not keeping what it is given; try another");
}

void Store::meet_team(const std::string& name, bool is_recording) {
  if (const std::optional<TeamNumber> added = teams.meet(name, is_recording)) {
    holds.assign_to(*added);
    catalogue.assign_to(*added);
  }
}

void Store::set_quotas(const protocol::Quotas& quotas) {
  for (const protocol::Quota& quota : quotas.quotas()) {
    if (!protocol::is_default(quota)) meet_team(quota.team(), false);
  }
  teams.set_quotas(quotas);
}

// A disk that shrinks leaves marks the room that they had, or a release would free none of it.
uint64_t Store::share_bytes() const {
  const Budget& capacity = volume.capacity();
  const uint64_t kept_bytes = std::min({most_admitted_bytes_, capacity.repair_share(),
                                        Budget(volume.budget_bytes()).share(mark_share_)});
  return std::max(capacity.share(mark_share_), kept_bytes);
}

// Holds outside the share must not take the room of live sessions on a keeper either.
uint64_t Store::room_for_holds_bytes() const {
  return std::max(room_beside_ledger_bytes(), share_bytes());
}

uint64_t Store::room_beside_ledger_bytes() const {
  const uint64_t most_bytes = volume.capacity().repair_share();
  return most_bytes - std::min(keeper_bytes, most_bytes);
}

// Room that shrinks leaves holds what they had, or the next press would have all the excess purged.
void Store::note_room() {
  if (reclaimer.has_room(purged_in_vain_for_bytes_, Reclaimer::Writer::kHold))
    purged_in_vain_for_bytes_ = 0;
  const uint64_t room_bytes = room_for_holds_bytes();
  const bool has_shrunk = room_bytes < std::exchange(last_room_bytes_, room_bytes);
  if (has_shrunk || holds.all_held_bytes() <= room_bytes)
    tolerated_bytes_ = holds.all_held_bytes() > room_bytes ? holds.all_held_bytes() : 0;
}

uint64_t Store::excess_bin_bytes() const {
  const uint64_t fitting_bytes = std::max(room_beside_ledger_bytes(), holds.held_bytes());
  return holds.binned() == 0 ? 0 : std::max(holds.all_held_bytes(), fitting_bytes) - fitting_bytes;
}

uint64_t Store::room_for_bin_bytes() const {
  return room_beside_ledger_bytes() - std::min(room_beside_ledger_bytes(), holds.all_held_bytes());
}

uint64_t Store::most_bytes_with_bin() const {
  constexpr uint64_t kBinPercent = 10;
  const Budget& capacity = volume.capacity();
  const uint64_t for_marks = std::max(share_bytes(), holds.held_bytes());
  return std::min(room_for_holds_bytes(), for_marks + capacity.bytes() / 100 * kBinPercent);
}

bool Store::is_settling(bool gateways_are_down) const {
  return loop_.now() < new_until_ || (loop_.now() < settled_at_ && !gateways_are_down);
}

// Anything may change during a wait, so each call looks at everything afresh. HELD is said only of
// what is true at that instant.
Store::Progress Store::advance(Attempt& attempt) {
  const format::Hold& hold = attempt.hold;
  if (tombstones.ends(MarkId(hold.mark().id()), HoldId(hold.id()))) return Keep::Reply::ENDED;
  // A copy that is here would have been ended when its tombstone was recent.
  if (attempt.archive_generation != tombstones.archive.generation() &&
      holds.find(HoldId(hold.id())) == nullptr)
    return consult_archive(attempt);
  Copy& copy = holds.reserve(hold, attempt.lists, attempt.payload);
  if (copy.reserved() || !attempt.repair) holds.set_outside_share(copy, attempt.may_prove_spare);
  if (std::optional<Progress> obstacle = admit(copy, attempt)) return std::move(*obstacle);

  if (std::vector<Place> unverified = copy.pins.unverified(); !unverified.empty()) {
    return volume.verify(std::move(unverified));
  }
  const std::vector<format::Object> new_lists = unwritten(copy.record.lists());
  const uint64_t bytes = objects.cost(attempt.objects) + objects.cost(new_lists) +
                         (copy.record.placed() || copy.is_in_table ? 0 : attempt.payload.size());
  if (!reclaimer.has_room(bytes, Reclaimer::Writer::kHold)) {
    if (!attempt.disk_is_full) return seek_room(attempt, bytes);
    const uint64_t lacking_bytes = volume.used_bytes() + bytes - volume.capacity().for_holds();
    Progress progress = take_from_bin(copy, attempt, lacking_bytes, bytes);
    if (attempt.has_purged && std::holds_alternative<Keep::Reply::Answer>(progress))
      purged_in_vain_for_bytes_ = bytes;
    return progress;
  }
  const auto arrival = attempt.repair ? ObjectTable::Arrival::kRepair : ObjectTable::Arrival::kHold;
  objects.put(attempt.objects, arrival);
  objects.put(new_lists, arrival);
  // Until now, the size of what was missing was an estimate.
  if (std::optional<Progress> obstacle = admit(copy, attempt)) return std::move(*obstacle);
  if (!copy.pins.present()) return Keep::Reply::MISSING;
  if (copy.is_unshared()) holds.progressed().notify();  // It is listed before it is synced.

  if (!copy.record.placed() && !copy.is_in_table) volume.write(copy.record, Lane::kHolds);
  if (!copy.sound()) {
    std::vector<Place> unsynced = copy.pins.unsynced();
    if (copy.record.placed()) unsynced.push_back(copy.record.place());
    return volume.sync(std::move(unsynced));
  }
  if (attempt.repair && copy.reserved() && copy.purpose != format::Hold::PACKED)
    settled_at_ = std::max(settled_at_, loop_.now() + kSettlingTime);
  if (!attempt.repair && copy.reserved() && !copy.pins.is_outside_share() && on_new_hold)
    on_new_hold(copy.id, copy.own_bytes());
  if (!attempt.repair) copy.made = loop_.now();
  if (!attempt.repair && !copy.within_share)
    most_admitted_bytes_ = std::max(most_admitted_bytes_, holds.held_bytes());
  copy.within_share = copy.within_share || !attempt.repair;
  holds.set_state(copy, Copy::State::kComplete);
  // A gateway that knows the mark does not look for more of it.
  if (!attempt.repair && copy.purpose == format::Hold::WIDENED) changes.hurry();
  return Keep::Reply::HELD;
}

os::Task<> Store::seek_room(Attempt& attempt, uint64_t bytes) {
  const bool found = co_await reclaimer.seek_room(bytes, Reclaimer::Writer::kHold);
  attempt.disk_is_full = !found;
}

// A tombstone that ends the hold becomes recent again, and so reaches whoever still has a copy.
os::Task<> Store::consult_archive(Attempt& attempt) {
  attempt.archive_generation = tombstones.archive.generation();
  std::vector<MarkId> marks(1, MarkId(attempt.hold.mark().id()));
  const TombstoneArchive::Found found = co_await tombstones.archive.find(std::move(marks));
  protocol::Append ending;
  for (const format::Tombstone& tombstone : found.tombstones()) {
    if (tombstone.hold().empty() || tombstone.hold() == attempt.hold.id())
      *ending.add_tombstones() = tombstone;
  }
  if (!ending.tombstones().empty()) co_await append(std::move(ending));
}

uint64_t Store::most_held_bytes(const Keep& request, const Attempt& attempt) const {
  uint64_t kept_bytes = kept_for_shortcuts(attempt.hold, attempt.lists, share_bytes());
  // A team's first marks are worth more than another's last shortcuts.
  if (teams.is_newcomer(teams.of(SessionId(attempt.hold.session().id())), kept_bytes))
    kept_bytes = 0;
  const uint64_t most =
      request.repair() ? volume.capacity().repair_share() : share_bytes() - kept_bytes;
  if (request.up_to_percent() == 0) return most;
  return std::min(most, share_bytes() / 100 * std::min(request.up_to_percent(), 100U));
}

// Rule 13. Copies on their way count, as reservations. One that does not fit is dropped at once.
std::optional<Store::Progress> Store::admit(Copy& copy, Attempt& attempt) {
  if (copy.within_share || (attempt.repair && !copy.reserved())) return std::nullopt;
  while (!copy.is_unshared() && holds.held_bytes() > attempt.most_held_bytes &&
         holds.drop_an_unshared())
    continue;
  const bool fits = holds.held_bytes() <= attempt.most_held_bytes;
  if (!fits || (!attempt.repair && is_over_quota(copy, attempt))) {
    if (std::optional<os::Task<>> freeing = free_paged_share(copy, attempt))
      return std::move(*freeing);
    if (!attempt.why_over_quota.empty() && !copy.follows_up()) teams.note_refusal(copy.pins.team());
    if (fits) return refuse(copy);
  }
  if (!attempt.repair && !copy.follows_up() && copy.sums.bytes <= attempt.most_held_bytes) {
    // Its maker waits a moment for a gateway to make room.
    if (!fits && copy.sums.bytes > largest_window_.get()) changes.hurry();
    largest_window_.note(copy.sums.bytes);
  }
  if (!fits) return refuse(copy);
  const uint64_t for_presses =
      attempt.may_prove_spare ? share_bytes() / 100 * (100 - protocol::kRoomyPercent) : 0;
  const uint64_t room_bytes = attempt.yields ? room_beside_ledger_bytes() : room_for_holds_bytes();
  const uint64_t most_bytes = std::max(room_bytes - std::min(room_bytes, for_presses),
                                       attempt.repair ? 0 : tolerated_bytes_);
  if (holds.all_held_bytes() <= most_bytes) return std::nullopt;
  if (!catalogue.due_and_out(1).empty() && attempt.page_ins_left-- > 0) return pager.catch_up();
  const uint64_t lacking_bytes = holds.all_held_bytes() - most_bytes;
  return take_from_bin(copy, attempt, lacking_bytes, lacking_bytes);
}

// What is paged out counts until it has been paged in, though its mark has been released.
std::optional<os::Task<>> Store::free_paged_share(const Copy& copy, Attempt& attempt) {
  const bool is_behind = !catalogue.due_and_out(1).empty();
  const bool has_splits = !copy.is_unshared() && catalogue.first_key(Order::kUnshared) &&
                          holds.held_bytes() > share_bytes() / 100 * format::kShareForSplitsPercent;
  if (!is_behind && !has_splits) return std::nullopt;
  if (attempt.page_ins_left-- <= 0)
    fail(Cause::kUnavailable, "the recorder is making room for marks; try again");
  attempt.why_over_quota.clear();
  return is_behind ? pager.catch_up() : drop_paged_splits();
}

os::Task<> Store::drop_paged_splits() {
  const Pager::Uses uses = co_await pager.borrow_first(Order::kUnshared, largest_window_bytes(),
                                                       &Row::Head::share_bytes);
  for (const Pager::Use& use : uses) {
    for (const Copy* copy : holds.all_of_session(use.session())) {
      if (copy->is_unshared() && !copy->reserved()) holds.drop(*holds.find(copy->id));
    }
  }
}

// Rule 52. Split points give way, as they do for the share, and nothing else does.
bool Store::is_over_quota(const Copy& copy, Attempt& attempt) {
  if (copy.pins.is_outside_share()) return false;
  for (bool has_dropped = true; has_dropped;) {
    const Teams::Claim claim{.team = copy.pins.team(),
                             .follows_up = copy.follows_up(),
                             .own_bytes = [&copy] { return copy.own_bytes(); },
                             .held_bytes = holds.held_bytes(),
                             .share_bytes = share_bytes(),
                             .window_bytes = largest_window_.get()};
    attempt.why_over_quota = teams.why_over_quota(claim);
    if (attempt.why_over_quota.empty()) return false;
    has_dropped =
        !copy.is_unshared() &&
        holds.drop_an_unshared(teams.is_over_cap(claim) ? std::optional(claim.team) : std::nullopt);
  }
  return true;
}

// Rule 28. A new hold may have about its own size purged. What that does not give, and all that a
// repair needs, comes from released marks' spare copies. A released mark's own copy takes neither.
Store::Progress Store::take_from_bin(Copy& copy, Attempt& attempt, uint64_t lacking_bytes,
                                     uint64_t most_purged_bytes) {
  if (holds.binned() == 0) return refuse(copy);
  if (purge_from_bin && attempt.purges_left > 0 && may_purge_for(copy)) {
    --attempt.purges_left;
    attempt.disk_is_full = false;
    return purge(attempt, std::min(lacking_bytes, most_purged_bytes));
  }
  if (thin_bin && attempt.thinnings_left > 0 && (attempt.repair || !holds.is_binned(copy.mark))) {
    --attempt.thinnings_left;
    attempt.disk_is_full = false;
    return thin_bin(lacking_bytes, !attempt.repair);
  }
  attempt.bin_is_in_the_way = true;
  return refuse(copy);
}

// Not if the disk is so far from having room that the hold would be refused all the same.
bool Store::may_purge_for(const Copy& copy) const {
  return !copy.pins.is_outside_share() && purged_in_vain_for_bytes_ == 0 &&
         holds.all_held_bytes() - copy.own_bytes() <= volume.capacity().bytes();
}

os::Task<> Store::purge(Attempt& attempt, uint64_t bytes) const {
  const bool is_answered = co_await purge_from_bin(bytes);
  attempt.has_purged = attempt.has_purged || is_answered;
  attempt.awaits_purge = !is_answered;
  if (!is_answered) attempt.purges_left = 0;
}

Store::Progress Store::refuse(Copy& copy) {
  if (copy.reserved()) holds.drop(copy);
  return Keep::Reply::SHARE_FULL;
}

os::Task<> Store::append(protocol::Append request) {
  std::vector<Tombstones::Key> records;
  for (const auto& tombstone : request.tombstones())
    records.push_back(tombstones.add(tombstone, request.old()));
  co_await tombstones.sync(std::move(records));
  publish_tombstones();
  if (request.old()) old_tombstones_ += request.tombstones_size();
  if (old_tombstones_ >= kMostOldTombstones) archive_due_.notify();
}

os::Task<> Store::publish_releases() {
  co_await tombstones.sync(tombstones.pending_tombstones());
  publish_tombstones();
}

// A copy ends at the instant its tombstone is published, so no gateway takes a release for a loss.
void Store::publish_tombstones() {
  for (const MarkId& mark : tombstones.publish()) {
    holds.end_of_mark(mark, [&](const HoldId& id) {
      if (!tombstones.ends(mark, id)) return false;
      if (holds.glance(id)->purpose == format::Hold::PACKED && on_note_ended) on_note_ended(mark);
      return true;
    });
  }
}

os::Task<> Store::mend(std::vector<format::Object> found) {
  co_await reclaimer.make_room(objects.cost(found), Reclaimer::Writer::kHold);
  objects.put(found, ObjectTable::Arrival::kRepair);
}

os::Task<> Store::verify(std::vector<HoldId> ids) {
  for (const HoldId& id : ids) {
    const Pager::Use use = co_await pager.use(id);
    Copy* copy = holds.find(id);
    if (copy == nullptr || copy->reserved()) continue;
    if (!copy->sound()) {
      std::vector<Place> unsynced = copy->pins.unsynced();
      std::vector<Place> unverified = copy->pins.unverified();
      co_await volume.verify(std::move(unverified));
      co_await volume.sync(std::move(unsynced));
      copy = holds.find(id);
    }
    if (copy != nullptr) holds.review(*copy);
  }
}

// What sessions share counts only among those that are in memory together.
os::Task<uint64_t> Store::weigh(std::set<MarkId> marks) {
  std::map<SessionId, std::set<MarkId>> paged;
  for (const MarkId& mark : marks) {
    if (const Row* row = catalogue.find(mark)) paged[row->session()].insert(mark);
  }
  uint64_t bytes = holds.weigh(marks);
  for (const auto& [session, its_marks] : paged) {
    const auto goes = [&](const Row::Hold& hold) { return its_marks.contains(hold.mark); };
    const Row* row = catalogue.find(session);
    if (row != nullptr && !catalogue.due().contains(session) &&
        std::ranges::all_of(row->holds, goes)) {
      bytes += row->head.share_bytes;
      continue;
    }
    const Pager::Use use = co_await pager.use(session);
    bytes += holds.weigh(its_marks);
  }
  co_return bytes;
}

os::Task<> Store::look_after() {
  for (uint64_t losses_reviewed = 0;;) {
    try {
      volume.reserve_for_ledger();
    } catch (const Error& error) {
      log::debug("the reserve for releases is running low", "why", error.what());
    }
    co_await os::sleep(loop_, kChorePeriod);
    volume.check_names();
    volume.start_sync();
    history.expire();
    holds.expire();
    publish_tombstones();  // What a failed sync held back has by now been written again.
    if (std::exchange(losses_reviewed, volume.lost_objects()) != volume.lost_objects()) {
      co_await review();
    }
  }
}

os::Task<> Store::archive_tombstones() {
  constexpr int kBatchesInRecency = 10;  // So that memory has a tenth more than it must, at most.
  for (;;) {
    co_await archive_due_.wait_for(tombstone_recency_ / kBatchesInRecency);
    old_tombstones_ = 0;
    os::Outcome<> done =
        co_await os::attempt(tombstones.archive_before(loop_.now() - tombstone_recency_));
    if (!done) log::warning("could not archive tombstones", "why", done.error().what());
    done = co_await os::attempt(tombstones.archive.tidy());
    if (!done) log::warning("could not merge files of tombstones", "why", done.error().what());
  }
}

// Objects do not know who pins them, since losses are rare and memory is not.
os::Task<> Store::review() {
  pager.note_losses();
  history.remove_damaged();
  size_t reviewed = 0;
  for (const HoldId& id : holds.ids()) {
    if (Copy* copy = holds.find(id)) holds.review(*copy);
    if (++reviewed % kReviewsPerTurn == 0) co_await os::yield(loop_);
  }
}

}  // namespace tickrec::recorder
