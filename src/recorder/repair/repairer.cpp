#include "recorder/repair/repairer.hpp"

#include "base/log.hpp"
#include "protocol/fetcher.hpp"
#include "protocol/findings.hpp"
#include "protocol/gateway.pb.h"
#include "protocol/rpc.hpp"
#include "protocol/spread.hpp"
#include "recorder/cold/confirm_packs.hpp"
#include "recorder/repair/leaving.hpp"
#include "recorder/store/listing.hpp"
#include "recorder/store/requests.hpp"

namespace tickrec::recorder {
namespace {

using namespace std::chrono_literals;
using format::Piece;
using protocol::Keep;

// Most holds share nearly all their objects with others, and take only a sync, which many can
// share. Few of the rest go at a time, so that marks keep most of the disk and network.
constexpr size_t kHoldsAtOnce = 32;
constexpr size_t kHeavyHoldsAtOnce = 4;
constexpr uint64_t kLightBytes = 64 * limits::kKiB;
constexpr size_t kSessionsAtOnce = 1;
// The pieces of one Store get one age, by which they are evicted.
constexpr uint64_t kExtrasBytesAtOnce = 4 * limits::kMiB;
constexpr size_t kOrdersWaiting = 256;
constexpr const char* kTooBusy = "the recorder is too busy with repairs; try again";
constexpr os::Duration kPeerTimeout = 3s;
constexpr os::Duration kMendPeriod = 2s;
constexpr size_t kMendBatchObjects = 32;

std::vector<ObjectId> unshared_objects(const Copy& copy) {
  std::vector<ObjectId> ids;
  for (const StoredObject* object : copy.pins.objects()) {
    if (object->held_pins == 1) ids.push_back(object->id);
  }
  return ids;
}

// They would keep most of the mark's checkpoints on the disk.
void drop_split_points(Holds& holds, const MarkId& mark) {
  for (const HoldId& id : holds.of_mark(mark)) {
    if (Copy& copy = *holds.find(id); copy.is_unshared()) holds.drop(copy);
  }
}

std::vector<ObjectId> missing_in(const Keep::Reply& reply) {
  return to_ids<ObjectId>(reply.missing());
}

// The build, and then each base with the log that follows it, as one Store each.
std::vector<protocol::Store> split_at_bases(const protocol::ListPieces::Reply& listed) {
  std::map<Step, protocol::Store> parts{{Step(), {}}};
  for (const Piece& piece : listed.pieces()) {
    if (piece.kind() == Piece::BASE) parts.try_emplace(Step(piece.steps().first()));
  }
  for (const Piece& piece : listed.pieces()) {
    if (piece.kind() == Piece::BUILD || piece.kind() == Piece::RECIPE) {
      *parts.begin()->second.add_pieces() = piece;
    } else if (piece.kind() == Piece::BASE || piece.kind() == Piece::LOG) {
      *std::prev(parts.upper_bound(Step(piece.steps().first())))->second.add_pieces() = piece;
    }
  }
  std::vector<protocol::Store> stores;
  for (auto& [step, part] : parts) {
    if (part.pieces().empty()) continue;
    *part.mutable_session() = listed.session();
    part.set_repair(true);
    stores.push_back(std::move(part));
  }
  return stores;
}

std::vector<protocol::Store> extras_of(const StoredSession* session, StepRange steps) {
  std::vector<protocol::Store> stores;
  if (session == nullptr) return stores;
  for (const Piece::Kind kind : kExtraKinds) {
    uint64_t bytes = kExtrasBytesAtOnce;
    for (Piece& piece : session->touching(kind, steps)) {
      if (bytes >= kExtrasBytesAtOnce) {
        *stores.emplace_back().mutable_session() = session->info();
        stores.back().set_repair(true);
        bytes = 0;
      }
      bytes += piece.bytes() + piece.ByteSizeLong();
      *stores.back().add_pieces() = std::move(piece);
    }
  }
  return stores;
}

// 0 for a piece that only a hold has.
uint64_t age_ms(const StoredSession* session, const Piece& piece, int64_t now_unix_ms) {
  if (session == nullptr) return 0;
  const StoredPiece* stored = session->find(piece);
  return stored == nullptr ? 0 : std::max<int64_t>(0, now_unix_ms - stored->arrived_unix_ms);
}

}  // namespace

Repairer::Repairer(os::Host& host, Store& store, const protocol::RecorderInfo& self,
                   const std::vector<os::Address>& gateways, Directory& directory, Remaker& remaker,
                   ColdDesk& cold, unsigned copies)
    : host_(host),
      store_(store),
      self_(self),
      gateways_(gateways),
      directory_(directory),
      remaker_(remaker),
      cold_(cold),
      copies_(copies),
      object_sender_(host, std::bind_front(&ColdDesk::read, &cold)),
      holds_turnstile_(host.loop, kTooBusy, kHoldsAtOnce, kOrdersWaiting),
      heavy_turnstile_(host.loop, kTooBusy, kHeavyHoldsAtOnce, kHoldsAtOnce),
      sessions_turnstile_(host.loop, kTooBusy, kSessionsAtOnce, kOrdersWaiting),
      starts_(host.loop, store, object_sender_, sessions_turnstile_),
      tasks_(host.loop) {
  tasks_.spawn(mend_all());
}

os::Task<protocol::CopyHolds::Reply> Repairer::copy_holds(protocol::CopyHolds order) {
  std::optional<Error> no_room;  // For one hold. The next may be smaller.
  protocol::CopyHolds::Reply reply;
  for (const HoldId& id : to_ids<HoldId>(order.holds())) {
    os::Task<uint64_t> copying = copy_hold(id, order);
    os::Outcome<uint64_t> copied = co_await os::attempt(holds_turnstile_.pass(std::move(copying)));
    if (copied) {
      reply.set_sent_bytes(reply.sent_bytes() + *copied);
      continue;
    }
    if (copied.error().cause() != Cause::kDiskFull) throw Error(copied.error());
    no_room = copied.error();
  }
  if (no_room) throw Error(*no_room);
  co_return reply;
}

os::Task<uint64_t> Repairer::copy_hold(HoldId id, const protocol::CopyHolds& order) {
  const os::Address& to = order.to().address();
  const Pager::Use use = co_await store_.pager.use(id);
  const Copy* copy = store_.holds.find(id);
  if (copy == nullptr || copy->reserved()) co_return co_await copy_from_packs(id, order);
  Keep request = repair_of(copy->hold(), order);
  // What no other hold here needs is likely to be missing, so it need not be asked about.
  const std::vector<ObjectId> own = unshared_objects(*copy);
  if (is_light(own)) co_await attach(own, request);
  Keep::Reply reply = co_await protocol::call(host_, to, request, kPeerTimeout);
  request.clear_objects();
  uint64_t bytes = bytes_of(missing_in(reply));
  if (bytes > kLightBytes && heavy_turnstile_.running() < kHeavyHoldsAtOnce) {
    reply = co_await heavy_turnstile_.pass(object_sender_.deliver(to, request));
  } else if (bytes > kLightBytes) {
    reply = co_await heavy_turnstile_.pass(deliver_if_heavy(to, request, bytes));
  }
  if (!reply.missing().empty() && is_light(missing_in(reply))) {
    co_await attach(missing_in(reply), request);
    reply = co_await object_sender_.deliver(to, request);
  }
  note_copied(request.hold(), to, reply);
  co_return bytes;
}

os::Task<uint64_t> Repairer::copy_from_packs(HoldId id, const protocol::CopyHolds& order) {
  if (order.mark().size() != MarkId::kSize)
    fail(Cause::kUnavailable, "hold {} is not at {}; try another holder", id, self_.address());
  format::Hold hold = co_await cold_.find_hold(MarkId(order.mark()), id);
  const Keep request = repair_of(std::move(hold), order);
  const Keep::Reply reply =
      co_await heavy_turnstile_.pass(object_sender_.deliver(order.to().address(), request));
  note_copied(request.hold(), order.to().address(), reply);
  co_return 0;  // Its time says nothing of the link.
}

Keep Repairer::repair_of(format::Hold hold, const protocol::CopyHolds& order) const {
  Keep request;
  request.set_repair(true);
  request.set_team(store_.teams.name_of(store_.teams.of(SessionId(hold.session().id()))));
  request.set_up_to_percent(order.up_to_percent());
  request.set_may_prove_spare(order.may_prove_spare());
  request.set_yields(store_.holds.is_binned(MarkId(hold.mark().id())) && !order.is_last_copy());
  *request.mutable_hold() = std::move(hold);
  return request;
}

void Repairer::note_copied(const format::Hold& hold, const os::Address& to,
                           const Keep::Reply& reply) {
  if (reply.answer() == Keep::Reply::SHARE_FULL) {
    fail(Cause::kDiskFull, "the recorder at {} has no room for repairs; try another", to);
  }
  if (reply.answer() == Keep::Reply::MISSING) {
    fail(Cause::kUnavailable, "hold {} is damaged at {}; try another holder", HoldId(hold.id()),
         self_.address());
  }
  starts_.follow(hold, to);
  ++copied_holds_;
}

// While it waited for its turn, another hold may have brought most of its objects.
os::Task<Keep::Reply> Repairer::deliver_if_heavy(os::Address to, const Keep& request,
                                                 uint64_t& bytes) {
  Keep::Reply reply = co_await protocol::call(host_, to, request, kPeerTimeout);
  bytes = bytes_of(missing_in(reply));
  if (bytes > kLightBytes) reply = co_await object_sender_.deliver(to, request);
  co_return reply;
}

os::Task<> Repairer::attach(std::vector<ObjectId> ids, Keep& request) {
  std::vector<Bytes> contents = co_await store_.objects.read(std::move(ids));
  for (Bytes& content : contents) {
    if (!content.empty()) request.add_objects(std::move(content));
  }
}

uint64_t Repairer::bytes_of(const std::vector<ObjectId>& ids) const {
  uint64_t bytes = 0;
  for (const ObjectId& id : ids) {
    if (const StoredObject* object = store_.objects.find(id)) bytes += object->footprint();
  }
  return bytes;
}

bool Repairer::is_light(const std::vector<ObjectId>& ids) const {
  return bytes_of(ids) <= kLightBytes;
}

os::Task<protocol::CopySession::Reply> Repairer::copy_session(protocol::CopySession order) {
  co_await sessions_turnstile_.pass(copy_history(std::move(order)));
  co_return protocol::CopySession::Reply();
}

// A recipe is a copy only where it can be followed. But a drain must end, so a recorder that is
// leaving and cannot make the base hands on what it has.
os::Task<protocol::ListPieces::Reply> Repairer::list_for(os::Address to, SessionId id,
                                                         StepRange steps) {
  if (rests_on_recipe(store_, id, steps)) {
    const protocol::Ping question;
    const protocol::Ping::Reply pong = co_await protocol::call(host_, to, question, kPeerTimeout);
    if (!pong.remakes()) {
      const os::Outcome<> made = co_await os::attempt(remaker_.make_first_base(id, steps));
      if (!made && !directory_.roster().self().draining()) throw Error(made.error());
    }
  }
  protocol::ListPieces::Reply listed = list_pieces(store_, id, steps);
  if (rests_on_recipe(store_, id, steps))
    listed.mutable_pieces()->Add(recipe_of(store_, id).value());
  co_return listed;
}

os::Task<> Repairer::copy_history(protocol::CopySession order) {
  const SessionId id(order.session());
  const Pager::Use use = co_await store_.pager.use(id);
  const StepRange steps = format::to_range(order.steps());
  std::vector<protocol::Store> parts;
  if (order.extras()) {
    parts = extras_of(store_.history.find(id), steps);
  } else {
    const protocol::ListPieces::Reply listed = co_await list_for(order.to().address(), id, steps);
    parts = split_at_bases(listed);
  }
  for (protocol::Store& part : parts) {
    const StoredSession* session = store_.history.find(id);
    part.set_age_ms(age_ms(session, *part.pieces().rbegin(), host_.loop.unix_ms()));
    part.set_ended(session != nullptr && session->ended());
    part.set_recipe_has_worked(session != nullptr && session->recipe_has_worked());
    // What is still missing afterwards was evicted here meanwhile, and needs no copy.
    co_await object_sender_.deliver(order.to().address(), std::move(part));
  }
}

// Rule 14.
os::Task<protocol::DropSpares::Reply> Repairer::drop_spares(protocol::DropSpares order) {
  const std::vector<HoldId> ids = to_ids<HoldId>(order.holds());
  const Pager::Uses uses = co_await store_.pager.use(ids);
  for (const HoldId& id : ids) {
    const Copy* copy = store_.holds.find(id);
    if (copy == nullptr || store_.is_overfull()) continue;
    const bool has_sent = co_await starts_.has_sent(copy->session);
    if (!has_sent)
      fail(Cause::kUnavailable, "its session's start is still being copied; try again");
  }
  const std::vector<std::string> in_stores = co_await confirm_packs(host_, order, copies_);
  protocol::Spread before;
  before.add(self_);
  std::vector<os::Address> keepers;
  for (const protocol::RecorderInfo& keeper : order.keepers()) {
    before.add(keeper);
    keepers.push_back(keeper.address());
  }
  Leaving leaving(host_, store_.holds, ids);
  const Leaving::Answers answers = co_await leaving.ask(std::move(keepers), kPeerTimeout);
  protocol::Spread after;
  for (const protocol::RecorderInfo& keeper : answers.confirmed_by) after.add(keeper);
  for (const std::string& place : in_stores) after.add(place, place);
  size_t zones = std::min<size_t>(before.zones(), copies_);
  if (store_.is_overfull()) zones = std::min<size_t>(zones, 2);
  if (after.machines() >= copies_ && after.zones() >= zones) {
    leaving.drop();
    if (!in_stores.empty()) drop_split_points(store_.holds, MarkId(order.mark()));
    co_return protocol::DropSpares::Reply();
  }
  fail(Cause::kUnavailable,
       "the copy on {} stays: of {} keepers, {} machines in {} zones confirmed, and it takes {} in "
       "{}",
       self_.machine(), order.keepers_size(), after.machines(), after.zones(), copies_, zones);
}

os::Task<> Repairer::mend_all() {
  for (;;) {
    co_await os::sleep(host_.loop, kMendPeriod);
    const std::set<HoldId> damaged = store_.holds.damaged();
    for (const HoldId& id : damaged) {
      const os::Outcome<> mended = co_await os::attempt(mend(id));
      if (!mended) log::debug("a copy is still damaged", "hold", id, "why", mended.error().what());
    }
  }
}

os::Task<std::vector<os::Address>> Repairer::other_holders(MarkId mark) {
  protocol::LocateMark question;
  question.set_mark(mark.hex());
  question.set_background(true);
  protocol::Gateways gateways(host_, gateways_, protocol::Hedging::kNever);
  auto located = co_await os::attempt(gateways.call(question, kPeerTimeout));
  if (!located)
    co_return co_await directory_.others_with(
        protocol::subject_of(mark.hex(), protocol::Subject::MARK));
  std::vector<os::Address> holders;
  for (const protocol::RecorderInfo& holder : located->holders()) {
    if (holder.id() != self_.id()) holders.push_back(holder.address());
  }
  co_return holders;
}

os::Task<> Repairer::mend(HoldId id) {
  const Copy* copy = store_.holds.find(id);
  if (copy == nullptr) co_return;
  if (std::vector<format::Object> lists = store_.unwritten(copy->record.lists()); !lists.empty()) {
    co_await store_.mend(std::move(lists));
    copy = store_.holds.find(id);
    if (copy == nullptr) co_return;
  }
  const std::vector<ObjectId> missing = copy->pins.missing();
  if (!missing.empty()) {
    const Bytes session = copy->session.bytes();
    std::vector<os::Address> holders = co_await other_holders(copy->mark);
    protocol::Fetcher fetcher(host_, std::move(holders), {}, session);
    for (size_t next = 0; next < missing.size();) {
      std::vector<protocol::Wanted> wanted;
      while (next < missing.size() && wanted.size() < kMendBatchObjects) {
        wanted.push_back({missing[next++]});
      }
      std::vector<format::Object> found;
      const auto take = [&found](format::Object object) { found.push_back(std::move(object)); };
      co_await fetcher.fetch(std::move(wanted), take);
      co_await store_.mend(std::move(found));
    }
  }
  std::vector<HoldId> ids(1, id);
  co_await store_.verify(std::move(ids));
}

}  // namespace tickrec::recorder
