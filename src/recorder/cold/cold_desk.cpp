#include "recorder/cold/cold_desk.hpp"

#include "protocol/cold_copies.hpp"

namespace tickrec::recorder {
namespace {

using format::Hold;
using format::Piece;

ColdStores open_stores(os::Host& host, const RecorderOptions& options) {
  ColdStores stores;
  for (const ColdStoreOptions& store : options.cold.stores)
    stores.emplace_back(host, store, options.cold.after);
  return stores;
}

// Removes those that `is_taken` names, and returns them.
template <typename Message, typename Test>
std::vector<Message> take_out(google::protobuf::RepeatedPtrField<Message>& from, Test is_taken) {
  const auto kept_end = std::stable_partition(from.begin(), from.end(), std::not_fn(is_taken));
  std::vector<Message> taken(kept_end, from.end());
  from.erase(kept_end, from.end());
  return taken;
}

// As list_pieces() chooses them.
std::vector<const Piece*> pieces_for(const cold::Note& note, StepRange steps) {
  std::optional<Step> start;
  for (const Hold& hold : note.holds()) {
    for (const Piece& piece : hold.pieces()) {
      const Step step(piece.steps().first());
      if (piece.kind() == Piece::BASE && step <= steps.first)
        start = std::max(start.value_or(step), step);
    }
  }
  std::vector<const Piece*> chosen;
  for (const Hold& hold : note.holds()) {
    for (const Piece& piece : hold.pieces()) {
      const bool is_clients = piece.kind() == Piece::FRAMES || piece.kind() == Piece::SCREENSHOT;
      const StepRange wanted{is_clients ? steps.first : start.value_or(steps.first), steps.last};
      if (piece.kind() == Piece::BUILD || format::to_range(piece.steps()).overlaps(wanted))
        chosen.push_back(&piece);
    }
  }
  return chosen;
}

}  // namespace

ColdDesk::ColdDesk(os::Host& host, const RecorderOptions& options, ColdSurroundings surroundings)
    : surroundings_(std::move(surroundings)),
      stores_(open_stores(host, options)),
      notes_(surroundings_.on_disk),
      reader_(host.loop, stores_, notes_,
              [this](const SharedNote& open) { checker_.suspect(open); }),
      checker_(host, stores_, notes_, surroundings_, std::bind_front(&ColdDesk::read, this),
               options.cold),
      cleaner_(host, stores_, surroundings_),
      packer_(host.loop, stores_, surroundings_,
              {[this](protocol::ListHolds::Reply listed) { return unpack(std::move(listed)); },
               std::bind_front(&ColdDesk::read, this),
               std::bind_front(&PackCleaner::clean, &cleaner_)}) {}

os::Task<> ColdDesk::first_check(os::Time deadline) {
  for (ColdStore& store : stores_) co_await store.await_probe(deadline);
}

void ColdDesk::describe(protocol::Usage& usage) const {
  if (stores_.empty()) return;
  for (const ColdStore& store : stores_) *usage.add_cold_stores() = store.usage();
  (*usage.mutable_counters())["packed_marks"] = packer_.packed_marks();
  (*usage.mutable_counters())["mended_packs"] = checker_.mended_packs();
}

os::Task<protocol::ListHolds::Reply> ColdDesk::unpack(protocol::ListHolds::Reply listed) {
  const auto is_note = [](const Hold& hold) { return hold.purpose() == Hold::PACKED; };
  take_out(*listed.mutable_damaged(), is_note);
  for (const Hold& stored : take_out(*listed.mutable_holds(), is_note)) {
    os::Outcome<SharedNote> open = co_await os::attempt(notes_.open(stored.pieces(0)));
    if (!open) continue;
    const ColdStore* const store = find(stores_, stored.packing().store());
    auto& holds =
        store != nullptr && store->is_well() ? *listed.mutable_holds() : *listed.mutable_damaged();
    for (const Hold& hold : (*open)->note.holds()) {
      if (std::ranges::count(listed.holds(), hold.id(), &Hold::id) > 0) continue;
      *holds.Add() = hold;
    }
  }
  co_return listed;
}

// Split points go with the hot copies, and a re-run must not wait for them.
os::Task<protocol::ListHolds::Reply> ColdDesk::for_reader(protocol::ListHolds::Reply listed) {
  const bool is_cold = std::ranges::any_of(listed.holds(), &Hold::has_packing);
  listed = co_await unpack(std::move(listed));
  for (Hold& hold : *listed.mutable_holds()) {
    if (is_cold) hold.clear_split_steps();
  }
  co_return listed;
}

os::Task<protocol::ListPieces::Reply> ColdDesk::for_reader(protocol::ListPieces::Reply listed,
                                                           StepRange steps) {
  const std::vector<Piece> stored = take_out(
      *listed.mutable_pieces(), [](const Piece& piece) { return piece.kind() == Piece::PACKS; });
  if (stored.empty()) co_return listed;
  const auto key_of = [](const Piece& piece) {
    return std::tuple(piece.kind(), piece.steps().first(), piece.steps().last(), piece.objects(0));
  };
  std::map<decltype(key_of(Piece())), Piece> pieces;
  for (const Piece& piece : listed.pieces()) pieces.try_emplace(key_of(piece), piece);
  for (const Piece& note : stored) {
    os::Outcome<SharedNote> open = co_await os::attempt(notes_.open(note));
    if (!open) continue;
    for (const Piece* piece : pieces_for((*open)->note, steps))
      pieces.try_emplace(key_of(*piece), *piece);
  }
  listed.clear_pieces();
  for (auto& [key, piece] : pieces) *listed.add_pieces() = std::move(piece);
  co_return listed;
}

os::Task<std::vector<Bytes>> ColdDesk::read(std::vector<ObjectId> ids) {
  std::vector<Bytes> contents = co_await surroundings_.on_disk(ids);
  co_return co_await fill(std::move(ids), std::move(contents));
}

os::Task<Hold> ColdDesk::find_hold(MarkId mark, HoldId id) {
  const Pager::Use use = co_await surroundings_.use(mark);
  const protocol::ListHolds::Reply here = co_await surroundings_.holds_of(mark);
  std::optional<Hold> found;
  for (const Hold& stored : here.holds()) {
    if (!protocol::covers(stored.packing(), id.view())) continue;
    const SharedNote open = co_await notes_.open(stored.pieces(0));
    for (const Hold& hold : open->note.holds()) {
      if (hold.id() == id.view()) found = hold;
    }
  }
  if (!found) fail(Cause::kUnavailable, "hold {} is not at this recorder; try another holder", id);
  co_return std::move(*found);
}

os::Task<protocol::ConfirmPacks::Reply> ColdDesk::answer(protocol::ConfirmPacks question) {
  const Pager::Use use = co_await surroundings_.use(MarkId(question.mark()));
  const protocol::ListHolds::Reply here = co_await surroundings_.holds_of(MarkId(question.mark()));
  const auto stored = std::ranges::find(here.holds(), question.note(), &Hold::id);
  const auto is_covered = [&](const Bytes& id) { return protocol::covers(stored->packing(), id); };
  if (stored == here.holds().end() || !stored->has_packing() ||
      !std::ranges::all_of(question.holds(), is_covered))
    fail(Cause::kUnavailable, "this recorder has no note of those holds' packs");
  const SharedNote open = co_await notes_.peek(stored->pieces(0));
  co_await checker_.confirm(open);
  const ColdStore* const store = find(stores_, open->note.store());
  if (store == nullptr || !store->is_well())
    fail(Cause::kUnavailable, "this recorder cannot reach that cold store");
  protocol::ConfirmPacks::Reply reply;
  *reply.mutable_store() = store->usage();
  co_return reply;
}

void ColdDesk::note_end(const MarkId& mark) {
  notes_.close(mark);
  checker_.forget(mark);
  cleaner_.clean(mark);
}

}  // namespace tickrec::recorder
