#include "recorder/cold/packer.hpp"

#include "base/log.hpp"
#include "cold/note.hpp"
#include "cold/pack.hpp"
#include "format/window.hpp"
#include "protocol/cold_copies.hpp"

namespace tickrec::recorder {
namespace {

using format::Hold;
using format::Piece;

constexpr size_t kMarksAtOnce = 2;
constexpr size_t kMarksTaken = 16;
constexpr size_t kPacksAtOnce = 4;  // Of each mark.
constexpr size_t kObjectsReadAtOnce = limits::kMessageBytes / limits::kObjectBytes - 1;

// Those of the order's holds that have no note here yet.
std::vector<Hold> choose(const protocol::ListHolds::Reply& here,
                         const protocol::ListHolds::Reply& unpacked,
                         const protocol::PackHolds& order) {
  std::vector<Hold> chosen;
  for (const Hold& hold : unpacked.holds()) {
    const auto covers_it = [&](const Hold& other) {
      return other.packing().store() == order.store() &&
             protocol::covers(other.packing(), hold.id());
    };
    if (std::ranges::count(order.holds(), hold.id()) > 0 && hold.purpose() < Hold::SPLITS &&
        std::ranges::none_of(here.holds(), covers_it))
      chosen.push_back(hold);
  }
  std::ranges::sort(chosen, {},
                    [](const Hold& hold) { return std::pair(hold.purpose(), hold.id()); });
  return chosen;
}

// Two recorders that have found the same packs make the same hold.
protocol::Keep keep_of(const cold::Note& note) {
  protocol::Keep request;
  request.set_repair(true);
  format::Packed packed = cold::pack_note(note);
  for (const format::Object& object : packed.objects) request.add_objects(object.content());
  Hold& hold = *request.mutable_hold();
  const Bytes id =
      cold::claimant_of(note).tag + format::object_id(packed.piece.SerializeAsString()).bytes();
  hold.set_id(id.substr(0, HoldId::kSize));
  hold.set_purpose(Hold::PACKED);
  *hold.mutable_mark() = note.holds(0).mark();
  *hold.mutable_session() = note.holds(0).session();
  *hold.mutable_steps() = note.holds(0).steps();
  *hold.add_pieces() = std::move(packed.piece);
  hold.mutable_packing()->set_store(note.store());
  for (const Hold& whole : note.holds()) {
    format::Packing::Covered& covered = *hold.mutable_packing()->add_holds();
    for (const Piece& piece : whole.pieces()) covered.set_bytes(covered.bytes() + piece.bytes());
    Hold& summary = *covered.mutable_hold();
    summary.set_id(whole.id());
    summary.set_purpose(whole.purpose());
    *summary.mutable_steps() = whole.steps();
    *summary.mutable_window() = format::to_steps(format::window_of(whole));
    *summary.mutable_asked() = whole.asked();
    summary.set_shortened(whole.shortened());
  }
  return request;
}

}  // namespace

Packer::Packer(os::Loop& loop, ColdStores& stores, const ColdSurroundings& surroundings, Desk desk)
    : loop_(loop),
      stores_(stores),
      surroundings_(surroundings),
      desk_(std::move(desk)),
      turns_(loop, "too many marks wait to be packed", kMarksAtOnce, kMarksTaken),
      tasks_(loop) {}

protocol::PackHolds::Reply Packer::take(protocol::PackHolds order) {
  Key key(MarkId(order.mark()), order.store());
  protocol::PackHolds::Reply reply;
  reply.set_taken(taken_.contains(key) || taken_.size() < kMarksTaken);
  if (reply.taken() && taken_.insert(key).second) tasks_.spawn(see_through(key, std::move(order)));
  return reply;
}

os::Task<> Packer::see_through(Key key, protocol::PackHolds order) {
  const os::Outcome<> done = co_await os::attempt(turns_.pass(pack(std::move(order))));
  if (!done) log::debug("a mark stays hot", "mark", key.first, "why", done.error().what());
  taken_.erase(key);
}

os::Task<> Packer::pack(protocol::PackHolds order) {
  ColdStore* const store = find(stores_, order.store());
  if (store == nullptr || !store->is_well() || !store->usage().refusal().empty()) co_return;
  const MarkId mark(order.mark());
  const Pager::Use use = co_await surroundings_.use(mark);
  const protocol::ListHolds::Reply here = co_await surroundings_.holds_of(mark);
  const protocol::ListHolds::Reply unpacked = co_await desk_.unpack(here);
  cold::Note note;
  for (Hold& hold : choose(here, unpacked, order)) *note.add_holds() = std::move(hold);
  if (note.holds().empty()) co_return;
  note.set_store(order.store());
  note.set_folder(surroundings_.folder());

  os::Outcome<> written = co_await os::attempt(write_packs(*store, note));
  protocol::Keep::Reply kept;
  if (written) kept = co_await surroundings_.keep(keep_of(note));
  if (kept.answer() == protocol::Keep::Reply::HELD) {
    ++packed_marks_;
    log::debug("packed a mark", "mark", mark, "packs", note.packs_size());
    co_return;
  }
  desk_.on_failure(mark);
  *written;
  store->note_refusal(Error(Cause::kDiskFull, "the recorder has no room for a note of the packs"));
}

// A session's marks are due together, and would each write their checkpoint.
os::Task<cold::PackEntry> Packer::add_in_turn(cold::PackStore packs, cold::Claimant by,
                                              cold::PackStore::Objects objects) {
  struct Turn {
    Packer& of;
    std::string group;
    ~Turn() {
      of.adding_.erase(group);
      of.added_.notify();
    }
  };
  const std::string group = cold::group_of(objects);
  while (!adding_.insert(group).second) co_await added_.wait();
  const Turn turn{*this, group};
  co_return co_await packs.add(std::move(by), std::move(objects));
}

os::Task<> Packer::write_packs(ColdStore& store, cold::Note& note) {
  const cold::Claimant claimant = cold::claimant_of(note);
  cold::PackStore packs = store.packs(note.folder());
  os::Group<int, cold::PackEntry> adding(loop_);
  const auto finish = [&](os::Group<int, cold::PackEntry>::Finished added) {
    if (!added.outcome) store.note_refusal(added.outcome.error());
    *note.mutable_packs(added.key) = std::move(*added.outcome);
  };
  for (const std::vector<ObjectId>& run : cold::runs_of(note)) {
    cold::PackCutter cutter(run.size());
    for (size_t next = 0; next < run.size();) {
      std::vector<ObjectId> ids(run.begin() + next,
                                run.begin() + std::min(next + kObjectsReadAtOnce, run.size()));
      std::vector<Bytes> contents = co_await desk_.read(std::move(ids));
      for (Bytes& content : contents) {
        format::Object object(std::move(content));
        if (object.id() != run[next++]) fail(Cause::kUnavailable, "its copy here is not whole");
        std::optional<cold::PackStore::Objects> objects = cutter.add(std::move(object));
        if (!objects) continue;
        if (adding.pending() == kPacksAtOnce) finish((co_await adding.next()).value());
        adding.add(note.packs_size(), add_in_turn(packs, claimant, std::move(*objects)));
        note.add_packs();
      }
    }
  }
  while (adding.pending() > 0) finish((co_await adding.next()).value());
}

}  // namespace tickrec::recorder
