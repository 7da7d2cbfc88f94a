#include "recorder/store/listing.hpp"

#include <algorithm>
#include <ranges>

#include "format/compression.hpp"

namespace tickrec::recorder {
namespace {

using format::Piece;
using Pieces = std::map<std::pair<Piece::Kind, PieceKey>, Piece>;

constexpr StepRange kAllSteps{Step(), Step(UINT64_MAX)};
// An uplink gives up on compressing a shortcut after ten seconds, and then has to send it.
constexpr os::Duration kShortcutTime = std::chrono::seconds(15);

void add(Pieces& pieces, const Piece& piece) {
  pieces.try_emplace({piece.kind(), PieceKey::of(piece)}, piece);
}

// The pieces that touch `steps`, and the build.
Pieces gather(const Store& store, const SessionId& id, StepRange steps) {
  Pieces pieces;
  if (const StoredSession* session = store.history.find(id)) {
    for (int number = Piece::BUILD; number <= Piece::Kind_MAX; ++number) {
      const auto kind = static_cast<Piece::Kind>(number);
      if (kind == Piece::RECIPE) continue;
      for (const Piece& piece : session->touching(kind, kind == Piece::BUILD ? kAllSteps : steps)) {
        add(pieces, piece);
      }
    }
  }
  HoldRecord::Seen seen;
  for (const Copy* copy : store.holds.of_session(id)) {
    const bool has_build = !pieces.empty() && pieces.begin()->first.first == Piece::BUILD;
    if (has_build && !copy->sums.reach.overlaps(steps)) continue;
    for (const Piece& piece : copy->record.new_pieces(seen)) {
      const bool wanted =
          piece.kind() == Piece::BUILD || format::to_range(piece.steps()).overlaps(steps);
      if (wanted && store.objects.has_all(piece)) add(pieces, piece);
    }
  }
  return pieces;
}

Coverage coverage_of(const Store& store, const SessionId& id) {
  Coverage coverage;
  if (const StoredSession* session = store.history.find(id)) coverage = session->coverage();
  coverage.add(store.holds.coverage_of(id));
  return coverage;
}

std::optional<format::SessionInfo> info_of(const Store& store, const SessionId& id) {
  if (const StoredSession* session = store.history.find(id)) return session->info();
  const std::vector<const Copy*> copies = store.holds.of_session(id);
  if (copies.empty()) return std::nullopt;
  return copies.front()->hold().session();
}

}  // namespace

protocol::ListPieces::Reply list_pieces(const Store& store, const SessionId& id, StepRange steps) {
  protocol::ListPieces::Reply reply;
  std::optional<format::SessionInfo> info = info_of(store, id);
  if (!info) return reply;
  *reply.mutable_session() = std::move(*info);
  if (const StoredSession* session = store.history.find(id)) {
    reply.set_newest_step(session->newest_step().number());
    reply.set_ended(session->ended());
  }

  const Step start = coverage_of(store, id).start_for(steps.first);
  for (auto& [key, piece] : gather(store, id, {start, steps.last})) {
    const bool client_data = key.first == Piece::FRAMES || key.first == Piece::SCREENSHOT;
    if (!client_data || key.second.steps().overlaps(steps)) *reply.add_pieces() = std::move(piece);
  }
  return reply;
}

std::optional<Piece> recipe_of(const Store& store, const SessionId& id) {
  const StoredSession* session = store.history.find(id);
  if (session == nullptr) return std::nullopt;
  std::vector<Piece> recipes = session->touching(Piece::RECIPE, {Step(), Step()});
  return recipes.empty() ? std::nullopt : std::optional(std::move(recipes.front()));
}

bool rests_on_recipe(const Store& store, const SessionId& id, StepRange steps) {
  if (!recipe_of(store, id)) return false;
  const Coverage coverage = coverage_of(store, id);
  if (coverage.start_for(steps.first) != Step() || !coverage.restorable().covers({Step(), Step()}))
    return false;
  // A mark may hold the base.
  return std::ranges::count(gather(store, id, {Step(), Step()}) | std::views::values, Piece::BASE,
                            &Piece::kind) == 0;
}

bool rests_on_untried_recipe(const Store& store, const SessionId& id) {
  const StoredSession* session = store.history.find(id);
  return session != nullptr && !session->recipe_has_worked() &&
         rests_on_recipe(store, id, {Step(), Step()});
}

void add_arriving_splits(const Store& store, const MarkId& mark,
                         protocol::ListHolds::Reply& reply) {
  for (const HoldId& id : store.holds.of_mark(mark)) {
    const Copy& copy = *store.holds.find(id);
    if (copy.reserved() && copy.purpose == format::Hold::SPLITS) *reply.add_holds() = copy.hold();
  }
}

protocol::ListHolds::Reply list_holds(const Store& store, const MarkId& mark, os::Time now) {
  protocol::ListHolds::Reply reply;
  reply.set_settled(true);
  reply.set_binned(store.holds.is_binned(mark));
  for (const HoldId& id : store.holds.of_mark(mark)) {
    const Copy& copy = *store.holds.find(id);
    if (copy.is_a_stripe()) continue;
    if (copy.reserved() && !(copy.is_unshared() && copy.pins.present())) {
      if (copy.purpose != format::Hold::SHORTCUT) continue;
      format::Hold hold = copy.hold();
      if (!hold.pieces().empty()) *reply.mutable_arriving() = std::move(*hold.mutable_pieces(0));
      continue;
    }
    *(copy.pins.present() ? reply.add_holds() : reply.add_damaged()) = copy.hold();
    if (copy.made > now - kShortcutTime) reply.set_settled(false);
  }
  // Or a re-run would wait for what is being refused.
  if (store.holds.held_bytes() >= store.share_bytes() / 100 * format::kShareForSplitsPercent) {
    for (format::Hold& hold : *reply.mutable_holds()) hold.clear_split_steps();
  }
  return reply;
}

protocol::ListHolds::Reply compressed(const protocol::ListHolds::Reply& reply) {
  protocol::ListHolds::Reply outer;
  outer.set_compressed(format::compress(reply.SerializeAsString()));
  return outer;
}

protocol::HoldEntry describe(const Copy& copy, os::Time now) {
  protocol::HoldEntry entry;
  *entry.mutable_hold() = format::parse<format::Hold>(copy.summary, "a hold");
  entry.set_bytes(copy.sums.bytes);
  entry.set_leaving(copy.leaving_nonce.has_value());
  entry.set_damaged(copy.state == Copy::State::kDamaged);
  entry.set_second_hand(!copy.within_share);
  if (copy.made != os::Time::min())
    entry.set_age_ms((now - copy.made) / std::chrono::milliseconds(1));
  return entry;
}

std::optional<protocol::SessionEntry> describe(const Store& store, const SessionId& id) {
  std::optional<format::SessionInfo> info = info_of(store, id);
  if (!info) return std::nullopt;
  protocol::SessionEntry entry;
  entry.set_id(id.bytes());
  info->clear_config();
  *entry.mutable_info() = std::move(*info);
  Coverage coverage = coverage_of(store, id);
  if (rests_on_untried_recipe(store, id)) coverage.remove_checkpoint(Step());
  const StepSet kept = coverage.restorable();
  for (const StepRange steps : kept.ranges()) *entry.add_kept() = format::to_steps(steps);
  if (const StoredSession* session = store.history.find(id)) {
    entry.set_live(session->live);
    entry.set_bytes(session->bytes());
    entry.set_has_extras(std::ranges::any_of(
        kExtraKinds, [&](Piece::Kind kind) { return !session->shelf(kind).empty(); }));
    const StepSet lost = session->ever_damaged().without(kept);
    for (const StepRange steps : lost.ranges()) *entry.add_lost() = format::to_steps(steps);
  }
  return entry;
}

std::vector<ObjectId> newest_reports(const Store& store, const SessionId& id) {
  std::vector<ObjectId> ids;
  const StoredSession* session = store.history.find(id);
  if (session == nullptr) return ids;
  const auto newness = [](const auto& report) {
    return std::pair(report.first.last, report.second.arrived_unix_ms);
  };
  const auto& shelf = session->shelf(Piece::REPORT);
  const auto newest = std::ranges::max_element(shelf, {}, newness);
  for (auto report = newest; report != shelf.end(); ++report) {
    if (newness(*report) == newness(*newest))
      ids.push_back(store.objects.at(report->first.root).id);
  }
  return ids;
}

void keep_newer_report(Bytes& kept, Bytes other) {
  const auto number_of = [](const Bytes& bytes) {
    format::Report report;
    return report.ParseFromString(bytes) ? report.number() : 0;
  };
  if (kept.empty() || number_of(other) > number_of(kept)) kept = std::move(other);
}

os::Task<format::Report> read_report(Store& store, SessionId id) {
  format::Report report;
  std::vector<ObjectId> ids = newest_reports(store, id);
  if (ids.empty()) co_return report;
  auto contents = co_await os::attempt(store.objects.read(std::move(ids)));
  if (!contents) co_return report;
  Bytes newest;
  for (Bytes& content : *contents) keep_newer_report(newest, std::move(content));
  if (!report.ParseFromString(newest)) report.Clear();
  co_return report;
}

protocol::Usage describe_usage(const Store& store) {
  protocol::Usage usage;
  usage.set_budget_bytes(store.volume.budget_bytes());
  usage.set_capacity_bytes(store.volume.capacity().bytes());
  usage.set_disk_failing(!store.volume.health().failure().empty());
  usage.set_used_bytes(store.volume.used_bytes());
  usage.set_share_bytes(store.share_bytes());
  usage.set_held_bytes(store.holds.held_bytes());
  usage.set_largest_window_bytes(store.largest_window_bytes());
  usage.set_overfull(store.is_overfull());
  usage.set_all_held_bytes(store.holds.all_held_bytes());
  usage.set_excess_bin_bytes(store.excess_bin_bytes());
  usage.set_room_for_bin_bytes(store.room_for_bin_bytes());
  usage.set_tight(store.reclaimer.is_tight());
  if (const SyncTimer& syncs = store.volume.health().syncs(); syncs.is_slow())
    *usage.mutable_disk() = syncs.speed();
  usage.set_oldest_unix_ms(store.history.oldest_log_unix_ms());
  usage.set_evicted_until_unix_ms(store.history.evicted_until_unix_ms());
  usage.set_spare_bytes(store.reclaimer.spare_bytes());
  usage.mutable_archive()->set_bytes(store.tombstones.old_bytes());
  usage.mutable_archive()->set_lost_pages(store.tombstones.archive.lost_pages());
  usage.set_trouble(store.reclaimer.trouble());
  store.teams.describe(store.share_bytes(), *usage.mutable_teams());

  auto& counters = *usage.mutable_counters();
  counters["binned_marks"] = store.holds.binned();
  counters["outside_share_bytes"] = store.holds.outside_share_bytes();
  counters["evicted_bytes"] = store.reclaimer.evicted_bytes();
  counters["lost_objects"] = store.volume.lost_objects();
  counters["mended_holds"] = store.holds.mended();
  counters["paged_in_sessions"] = store.pager.page_ins();
  counters["paged_out_sessions"] = store.pager.page_outs();
  counters["peak_used_bytes"] = store.volume.peak_used_bytes();
  for (const auto& [purpose, bytes] : store.volume.written_bytes()) {
    counters[fmt::format("written_{}_bytes", purpose)] = bytes;
  }
  return usage;
}

}  // namespace tickrec::recorder
