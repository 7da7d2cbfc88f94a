#include "recorder/store/reclaimer.hpp"

#include <ranges>

#include "base/log.hpp"
#include "base/text.hpp"

namespace tickrec::recorder {
namespace {

using namespace std::chrono_literals;

// Between rounds with nothing to do. A writer that needs room ends it.
constexpr os::Duration kRest = 250ms;
// By then the caller has gone to another recorder.
constexpr os::Duration kWriterPatience = 5s;
// A refusal shows for a few reports, so that placement hears of it.
constexpr os::Duration kTroubleMemory = 3s;
// Longer than the rooms of a tight recorder put off their bases.
constexpr os::Duration kTightMemory = 10min;
// Rounding to blocks alone wastes up to half of this, and compaction cannot win that back.
constexpr uint64_t kLeastGainBytes = 9 * limits::kKiB;
// To close a segment early costs the next mark a new file, so it must save a restart some time.
constexpr uint64_t kLeastOpenGainBytes = limits::kMiB;

// To empty a segment costs a new table for each session that claims it, and the next few segments
// have much the same sessions.
constexpr size_t kSegmentsReleasedAtOnce = 8;
constexpr size_t kClaimantsAtOnce = 256;
constexpr size_t kSparseShelved = 64;
// So that the search takes about a hundredth of the time, however large the disk.
constexpr os::Duration kPauseForShelvedSegment = 10us;

std::optional<Order> order_of(Tier tier) {
  if (tier == Tier::kOldExtras) return Order::kExtras;
  if (tier == Tier::kOldLog) return Order::kLog;
  return tier == Tier::kStarts ? std::optional(Order::kStart) : std::nullopt;
}

// The ledger's open segments are its reserve.
bool is_reserve(const Segment& segment) {
  return segment.lane() == Lane::kLedger && !segment.closed();
}

// Every restart leaves a few stubs, each of which wastes most of a block until they are merged.
bool gains_from_compaction(const Segment& segment, uint64_t full_segment_bytes) {
  const bool stub = segment.closed() && segment.size() < full_segment_bytes / 2;
  return stub ||
         (!is_reserve(segment) && segment.live_bytes() + kLeastGainBytes <= segment.disk_bytes());
}

double live_fraction(const Segment& segment) {
  return static_cast<double>(segment.live_bytes()) / static_cast<double>(segment.disk_bytes());
}

bool is_tombstone(const Place& place) {
  return static_cast<const Rewritable&>(*place.resident()).entry_kind() == EntryKind::kTombstone;
}

// A restart reads every record, dead or not, so these do not wait until the disk is full.
// Tombstones are left where they are: they are about to be archived, and would then lie dead
// somewhere else.
bool slows_a_restart(const Segment& segment) {
  const uint64_t least_gain_bytes = segment.closed() ? kLeastGainBytes : kLeastOpenGainBytes;
  // A dead hold costs a restart as much as a live one, and holds are few beside pieces.
  const uint64_t live_bytes = segment.live_bytes();
  const uint64_t most_dead_bytes =
      segment.lane() == Lane::kHolds || segment.lane() == Lane::kCatalogue ? live_bytes / 8
                                                                           : 3 * live_bytes;
  if (segment.has_objects() || is_reserve(segment) ||
      live_bytes + most_dead_bytes + least_gain_bytes > segment.size())
    return false;
  return segment.lane() != Lane::kLedger ||
         std::ranges::none_of(segment.live_places(), is_tombstone);
}

}  // namespace

Reclaimer::Reclaimer(os::Loop& loop, Volume& volume, History& history, const Holds& holds,
                     const Catalogue& catalogue, Pager& pager, Changes& changes,
                     std::function<uint64_t()> share_bytes)
    : loop_(loop),
      volume_(volume),
      history_(history),
      holds_(holds),
      catalogue_(catalogue),
      pager_(pager),
      changes_(changes),
      share_bytes_(std::move(share_bytes)),
      budget_(volume.capacity()),
      wanted_(loop),
      progressed_(loop),
      tasks_(loop) {}

bool Reclaimer::has_room(uint64_t bytes, Writer writer) const {
  if (bytes == 0) return true;
  if (writer == Writer::kHold) return volume_.used_bytes() + bytes <= budget_.for_holds();
  return volume_.used_bytes() + bytes <= budget_.for_streams() &&
         volume_.live_bytes() + bytes <= budget_.live_most();
}

bool Reclaimer::must_evict_for(uint64_t bytes) const {
  return volume_.live_bytes() + bytes > budget_.live_target();
}

os::Task<> Reclaimer::make_room(uint64_t bytes, Writer writer) {
  const bool found = co_await seek_room(bytes, writer);
  if (!found) fail_for_room(bytes);
}

void Reclaimer::fail_for_room(uint64_t bytes) const {
  fail(Cause::kDiskFull, "no room for {}: {}", format_size(bytes), volume_.why_full());
}

os::Task<bool> Reclaimer::seek_room(uint64_t bytes, Writer writer) {
  const os::Time deadline = loop_.now() + kWriterPatience;
  const uint64_t rests = rests_;
  while (!has_room(bytes, writer)) {
    // Two rests, since others may have taken what the first one left.
    const bool exhausted =
        bytes > Budget(volume_.budget_bytes()).live_target() || rests_ >= rests + 2;
    if (exhausted || loop_.now() >= deadline) {
      refused_ = loop_.now();
      if (exhausted && !volume_.fails_to_sync()) co_return false;
      fail_for_room(bytes);
    }
    wanted_bytes_ = std::max(wanted_bytes_, bytes);
    wanted_.notify();
    co_await progressed_.wait_until(deadline);
  }
  co_return true;
}

bool Reclaimer::admit_base(uint64_t bytes, bool is_first) {
  const uint64_t limit_bytes = is_first ? budget_.for_first_bases() : budget_.for_later_bases();
  if (bytes <= limit_bytes && holds_.held_bytes() <= limit_bytes - bytes) {
    // Ended sessions can go later, as its objects come.
    if (volume_.live_bytes() + bytes <= limit_bytes + catalogue_.history_bytes() ||
        holds_.held_bytes() + history_.live_sessions_bytes() + bytes <= budget_.live_target())
      return true;
    evict_down_to(limit_bytes - bytes, is_first ? Tier::kSilentSessions : Tier::kRecentExtras);
    if (volume_.live_bytes() + bytes <= limit_bytes) return true;
  }
  tight_until_ = loop_.now() + kTightMemory;
  return false;
}

os::Task<> Reclaimer::admit_backlog(uint64_t bytes) {
  const os::Time deadline = loop_.now() + kWriterPatience;
  while (bytes <= budget_.live_target()) {
    evict_down_to(budget_.live_target() - bytes, Tier::kOldLog);
    if (!must_evict_for(bytes) || !awaited_order_ || loop_.now() >= deadline) break;
    co_await page_in_victims();
  }
  if (must_evict_for(bytes)) fail_for_room(bytes);
}

bool Reclaimer::is_tight() const { return loop_.now() < tight_until_; }

uint64_t Reclaimer::spare_bytes() const {
  const uint64_t nearly_full_bytes = budget_.live_target() / 10 * 9;
  return nearly_full_bytes - std::min(nearly_full_bytes, volume_.live_bytes());
}

std::string Reclaimer::trouble() const {
  if (!volume_.health().failure().empty()) return volume_.health().failure();
  const bool refusing = refused_ > loop_.now() - kTroubleMemory;
  return refusing || !has_room(1, Writer::kHold) ? volume_.why_full() : "";
}

os::Task<> Reclaimer::run() {
  for (;;) {
    os::Outcome<bool> reclaimed = co_await os::attempt(reclaim_some());
    progressed_.notify();
    if (reclaimed && *reclaimed) {
      co_await os::yield(loop_);
      continue;
    }
    ++rests_;
    wanted_bytes_ = 0;
    if (reclaimed) {
      co_await wanted_.wait_for(kRest);
      continue;
    }
    log::warning("could not reclaim space", "why", reclaimed.error().what());
    // With no room even to compact, the only way out is to empty a whole segment.
    if (reclaimed.error().cause() == Cause::kDiskFull) {
      evict_down_to(volume_.live_bytes() - std::min(volume_.live_bytes(), budget_.eviction_batch()),
                    Tier::kOldLog);
    }
    co_await os::sleep(loop_, kRest);
  }
}

os::Task<bool> Reclaimer::reclaim_some() {
  volume_.measure_capacity();
  bool evicted = evict_some();
  victims_.clear();
  if (awaited_order_ || are_paged_starts_over_) {
    co_await page_in_victims();
    evict_some();
    evicted = true;
  }
  // If that fails, it may be compaction that mends it.
  const bool is_pressed = wanted_bytes_ > 0 || volume_.used_bytes() > budget_.for_streams();
  os::Outcome<bool> released =
      co_await os::attempt(release_claims(is_pressed ? 1 : kSegmentsReleasedAtOnce));

  volume_.shelve_idle();
  std::vector<std::shared_ptr<Segment>> empty = empty_segments();
  const bool removed = !empty.empty();
  co_await volume_.remove(std::move(empty));
  if (evicted || removed || (released && *released)) co_return true;

  std::shared_ptr<Segment> segment = segment_to_compact();
  if (!segment) {
    if (released) released = co_await os::attempt(release_claims(1));
    if (released && *released) co_return true;
    if (!released && released.error().cause() != Cause::kDiskFull) throw Error(released.error());
    if (stuck_.empty() && released) {
      co_await volume_.keep_spare_file();
      co_return false;
    }
    stuck_.clear();
    const bool freed = co_await volume_.give_up_spare_file();
    if (!freed) fail(Cause::kDiskFull, "there is no room to compact");
    co_return true;
  }
  if (volume_.used_bytes() > volume_.budget_bytes()) co_await volume_.keep_spare_file();
  const bool emptied = co_await compact(segment);
  if (emptied) {
    stuck_.clear();
  } else {
    stuck_.insert(segment->id());
  }
  co_return true;
}

bool Reclaimer::evict_some() {
  const uint64_t live = volume_.live_bytes();
  const uint64_t goal = live - std::min(live, budget_.eviction_batch());
  awaited_order_.reset();
  if (!must_evict_for(wanted_bytes_)) return false;
  if (evict_down_to(goal, Tier::kOldLog)) return true;
  if (live + wanted_bytes_ <= budget_.live_most()) return false;
  return evict_down_to(goal, Tier::kRecentExtras) || evict_down_to(goal, Tier::kSilentSessions) ||
         evict_down_to(goal, Tier::kLiveLog);
}

bool Reclaimer::evict_down_to(uint64_t live_bytes, Tier last_tier) {
  const uint64_t before = volume_.live_bytes();
  const auto enough = [&] { return volume_.live_bytes() <= live_bytes; };
  awaited_order_.reset();
  bool took = !enough() && limit_made_bases(history_, holds_, changes_, budget_.for_made_bases());
  for (int number = 0; number <= static_cast<int>(last_tier) && !enough() && !awaited_order_;
       ++number) {
    const auto tier = static_cast<Tier>(number);
    const std::optional<Order> order = order_of(tier);
    const std::optional<int64_t> paged_unix_ms =
        order ? catalogue_.first_key(*order) : std::nullopt;
    const bool took_of_tier =
        evict(history_, holds_, changes_, tier, loop_.now(), paged_unix_ms, enough);
    if (paged_unix_ms && !enough()) awaited_order_ = order;
    if (tier == Tier::kOldLog) {
      // Sessions' starts outlast newer history only in what marks leave of their share.
      const uint64_t unused_bytes = share_bytes_() - std::min(share_bytes_(), holds_.held_bytes());
      const auto most_bytes =
          static_cast<uint64_t>(start_share_ * static_cast<double>(unused_bytes));
      const Limited starts = limit_starts(history_, catalogue_, changes_, most_bytes);
      took = took || starts.took;
      are_paged_starts_over_ = starts.needs_paged;
    }
    if (!took_of_tier) continue;
    took = true;
    if (tier == Tier::kLaterBases || tier >= Tier::kFirstBases)
      tight_until_ = loop_.now() + kTightMemory;
  }
  evicted_bytes_ += before - volume_.live_bytes();
  return took;
}

// They stay in memory until eviction has had its turn.
os::Task<> Reclaimer::page_in_victims() {
  std::vector<Order> orders;
  if (std::exchange(are_paged_starts_over_, false)) orders.push_back(Order::kStart);
  if (awaited_order_) orders.push_back(*awaited_order_);
  for (const Order order : orders) {
    Pager::Uses uses = co_await pager_.borrow_first(
        order, budget_.eviction_batch(),
        order == Order::kStart ? &Row::Head::start_bytes : &Row::Head::history_bytes);
    std::ranges::move(uses, std::back_inserter(victims_));
  }
}

// A segment in which nothing lives may still be claimed by rows whose sessions have changed since.
// False unless there were at least `fewest_segments`, and some are now free.
os::Task<bool> Reclaimer::release_claims(size_t fewest_segments) {
  std::vector<std::shared_ptr<Segment>> segments;
  std::set<SegmentId> ids;
  for (const auto& [id, segment] : volume_.active_segments()) {
    if (segment->live_bytes() > 0 || !segment->is_claimed()) continue;
    segments.push_back(segment);
    ids.insert(id);
  }
  if (segments.size() < fewest_segments) co_return false;
  const auto is_empty = [&](const Row::Claim& claim) {
    return ids.contains(SegmentId(claim.segment));
  };
  std::vector<SessionId> sessions;
  for (const SessionId& session : catalogue_.in()) {
    if (std::ranges::any_of(catalogue_.row_of(session)->claims, is_empty))
      sessions.push_back(session);
  }
  const os::Outcome<> written = co_await os::attempt(pager_.write_back(std::move(sessions)));
  if (!std::ranges::all_of(segments, &Segment::is_claimed)) co_return true;
  if (written) co_return false;
  if (written.error().cause() != Cause::kDiskFull) throw Error(written.error());
  bool has_trimmed = false;
  for (const std::shared_ptr<Segment>& segment : segments) {
    const bool trimmed = co_await segment->trim();
    has_trimmed = has_trimmed || trimmed;
  }
  if (!has_trimmed) throw Error(written.error());
  co_return true;
}

std::vector<std::shared_ptr<Segment>> Reclaimer::empty_segments() const {
  std::vector<std::shared_ptr<Segment>> empty;
  for (const auto& [id, segment] : volume_.active_segments()) {
    if (segment->live_bytes() == 0 && !segment->is_claimed() && !is_reserve(*segment))
      empty.push_back(segment);
  }
  return empty;
}

std::shared_ptr<Segment> Reclaimer::segment_to_compact() {
  const bool short_of_room = volume_.used_bytes() + wanted_bytes_ > budget_.calm();
  const auto may_go = [this](const Segment& segment) {
    return !stuck_.contains(segment.id()) && (segment.live_bytes() > 0 || !segment.is_claimed());
  };
  Segment* best = nullptr;
  const auto consider = [&](Segment* segment) {
    if (segment != nullptr && may_go(*segment) &&
        gains_from_compaction(*segment, budget_.segment_bytes()) &&
        (best == nullptr || live_fraction(*segment) < live_fraction(*best)))
      best = segment;
  };
  for (const auto& [id, segment] : volume_.active_segments()) {
    if (may_go(*segment) && (segment->suspect() || slows_a_restart(*segment))) return segment;
    if (short_of_room) consider(segment.get());
  }
  if (!short_of_room) return nullptr;
  if (best == nullptr || loop_.now() >= next_search_) find_sparse_shelved();
  for (const SegmentId id : sparse_shelved_) consider(volume_.find(id));
  return best == nullptr ? nullptr : best->shared_from_this();
}

void Reclaimer::find_sparse_shelved() {
  std::vector<std::pair<double, SegmentId>> found;
  for (const auto& [id, segment] : volume_.segments()) {
    if (segment->is_shelved() && gains_from_compaction(*segment, budget_.segment_bytes()))
      found.emplace_back(live_fraction(*segment), id);
  }
  const auto end = found.begin() + static_cast<ptrdiff_t>(std::min(found.size(), kSparseShelved));
  std::ranges::partial_sort(found, end);
  sparse_shelved_.clear();
  for (auto next = found.begin(); next != end; ++next) sparse_shelved_.push_back(next->second);
  next_search_ = loop_.now() + kPauseForShelvedSegment * volume_.segments().size();
}

// It leaves the segment empty, to be released and removed in a later round, or gives false for lack
// of room. A session's objects move only while it is in memory, so rule 10 stays one count.
os::Task<bool> Reclaimer::compact(std::shared_ptr<Segment> segment) {
  segment->close();
  std::vector<SessionId> claimants;
  for (auto row = catalogue_.rows().begin();
       segment->is_claimed() && row != catalogue_.rows().end(); ++row) {
    if (Catalogue::claims(*row->second, segment->id())) claimants.push_back(row->first);
  }
  const uint64_t live_bytes = segment->live_bytes();
  // A file can be cut back only while all of them are in memory.
  const bool has_room = volume_.room_for_compaction() > 2 * Segment::worst_cost(live_bytes);
  const size_t at_once = has_room || segment->lane() == Lane::kTables ? kClaimantsAtOnce : SIZE_MAX;
  do {
    const auto count = static_cast<ptrdiff_t>(std::min(claimants.size(), at_once));
    const std::vector<SessionId> some(claimants.end() - count, claimants.end());
    claimants.resize(claimants.size() - count);
    const Pager::Uses uses = co_await pager_.borrow(some);
    if (segment->lane() == Lane::kTables) {
      const os::Outcome<> written = co_await os::attempt(pager_.write_back(some, segment->id()));
      if (!written && written.error().cause() != Cause::kDiskFull) throw Error(written.error());
      if (!written) co_return false;
    } else if (const bool moved = co_await move_residents(segment); !moved) {
      co_return false;
    }
  } while (!claimants.empty());
  // A table that is being written may be all that is left.
  if (segment->is_claimed() && segment->live_bytes() >= live_bytes)
    co_await os::sleep(loop_, kRest / 25);
  co_return true;
}

// It works from the end, so that a file which is larger than the room can shrink as it goes.
os::Task<bool> Reclaimer::move_residents(std::shared_ptr<Segment> segment) {
  std::vector<std::vector<Place>> batches = in_batches(segment->live_places());
  for (std::vector<Place>& batch : batches | std::views::reverse) {
    // Entries keep their order, which is that of their readers, unless only some may fit.
    if (volume_.room_for_compaction() <
        Segment::worst_cost(2 * uint64_t{batch.back().end() - batch.front().offset}))
      std::ranges::reverse(batch);
    for (;;) {
      const bool moved = co_await move(batch);
      if (moved) break;
      const bool trimmed = co_await segment->trim();
      if (!trimmed) co_return false;
    }
  }
  co_return true;
}

// An entry lives at its old place until its copy is synced, so a crash at any point loses nothing.
// Only a write tells whether there is room: a disk that shows none may keep some for this user.
os::Task<bool> Reclaimer::move(std::vector<Place> places) {
  std::erase_if(places, [](const Place& place) { return place.resident() == nullptr; });
  if (places.empty()) co_return true;
  const Segment& segment = *places.front().segment;
  std::vector<std::optional<Bytes>> objects;
  if (segment.has_objects()) objects = co_await volume_.read(places);

  std::vector<Place> moved;
  std::vector<Place> copies;
  bool all_fit = true;
  try {
    for (size_t i = 0; i < places.size(); ++i) {
      const Resident* resident = places[i].resident();
      if (resident == nullptr) continue;
      if (segment.has_objects()) {
        copies.push_back(volume_.copy(segment, EntryKind::kObject, *objects[i]));
      } else {
        const auto& record = static_cast<const Rewritable&>(*resident);
        copies.push_back(volume_.copy(segment, record.entry_kind(), record.encode()));
      }
      moved.push_back(places[i]);
    }
  } catch (const Error& error) {
    if (error.cause() != Cause::kDiskFull) throw;
    all_fit = false;
  }
  co_await volume_.sync(copies);

  for (size_t i = 0; i < moved.size(); ++i) {
    if (Resident* resident = moved[i].resident()) {
      resident->settle(copies[i]);
      resident->set_verified();
    }
  }
  co_return all_fit;
}

}  // namespace tickrec::recorder
