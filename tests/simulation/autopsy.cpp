#include "simulation/autopsy.hpp"

#include "ledger/keeper/storage.hpp"
#include "protocol/fetcher.hpp"
#include "protocol/rpc.hpp"
#include "sim/universe.hpp"

namespace tickrec::simulation {
namespace {

using namespace std::chrono_literals;

bool under_way = false;

// Stands in for a gateway that knows of no release, and then for a re-run.
class Examiner {
 public:
  Examiner(sim::Universe& morgue, std::function<bool(const HoldId&)> wanted)
      : wanted_(std::move(wanted)),
        process_(morgue, "examiner"),
        gateway_(process_.host(), process_.gatekeeper(), "examiner:1") {
    gateway_.on<protocol::Inventory>(
        protocol::kServers, [this](const auto&, const auto& inventory) { return hear(inventory); });
    gateway_.on<protocol::Keep>(protocol::kServers, [this](const auto&, const auto& keep) {
      offered_ = keep.hold();
      fail(Cause::kRefused, "it is only being read");
      return protocol::Keep::Reply();
    });
  }

  os::Address address() const { return gateway_.address(); }
  bool heard_all() const { return heard_all_; }

  Remains examine(const os::Address& recorder) {
    read_tombstones(recorder);
    const ledger::FindLedger question;
    const auto found = process_.run(protocol::call(process_.host(), recorder, question, 10s));
    remains_.knows_a_ledger = found.known().keepers().has_lineage();
    for (const MarkId& mark : std::set(marks_)) {
      protocol::ListHolds request;
      request.set_mark(mark.bytes());
      const auto listed = process_.run(protocol::call(process_.host(), recorder, request, 10s));
      for (const format::Hold& hold : listed.holds()) {
        const HoldId id(hold.id());
        if (wanted_(id) && readable(recorder, hold)) remains_.holds[id] = mark;
      }
    }
    // Listing their marks has read them, so the newest report says which are whole.
    if (!notes_.empty()) process_.run(let_it_report());
    for (const auto& [id, note] : notes_) {
      if (!note.damaged()) remains_.notes[id] = MarkId(note.hold().mark().id());
    }
    for (const auto& [id, mark] : remains_.notes) read_note(recorder, mark, id);
    return remains_;
  }

 private:
  os::Task<> let_it_report() { co_await os::sleep(process_.host().loop, 100ms); }

  void read_tombstones(const os::Address& recorder) {
    protocol::ListTombstones request;
    request.set_first(MarkId().bytes());
    request.set_last(Bytes(MarkId::kSize, '\xff'));
    request.set_limit(protocol::kMostMarksAsked);
    while (!request.first().empty()) {
      const auto listed = process_.run(protocol::call(process_.host(), recorder, request, 10s));
      for (const format::Tombstone& tombstone : listed.tombstones()) {
        if (tombstone.hold().empty()) {
          remains_.released.emplace(tombstone.mark());
        } else {
          remains_.withdrawn.emplace(tombstone.hold());
        }
      }
      request.set_first(listed.next());
    }
  }

  protocol::Inventory::Reply hear(const protocol::Inventory& inventory) {
    for (const protocol::HoldEntry& entry : inventory.holds()) {
      if (wanted_(HoldId(entry.hold().id()))) marks_.emplace(entry.hold().mark().id());
      for (const format::Packing::Covered& covered : entry.hold().packing().holds()) {
        if (!wanted_(HoldId(covered.hold().id()))) continue;
        marks_.emplace(entry.hold().mark().id());
        notes_[HoldId(entry.hold().id())] = entry;
      }
    }
    heard_all_ = !inventory.more();
    protocol::Inventory::Reply reply;
    reply.set_caught_up(true);
    return reply;
  }

  bool readable(const os::Address& recorder, const format::Hold& hold) {
    std::vector<protocol::Wanted> objects;
    for (const format::Piece& piece : hold.pieces()) protocol::want(objects, piece);
    std::erase_if(objects, [&](const auto& object) { return read_.contains(object.id); });
    const protocol::Fetcher::Take note = [&](const auto& object) { read_.insert(object.id()); };
    protocol::Fetcher fetcher(process_.host(), {recorder}, {}, hold.session().id());
    return process_.run(fetcher.fetch(objects, note)).empty();
  }

  // Only a recorder that is to get a copy is shown a note.
  void read_note(const os::Address& recorder, const MarkId& mark, const HoldId& id) {
    protocol::CopyHolds order;
    order.set_mark(mark.bytes());
    order.add_holds(id.bytes());
    order.mutable_to()->set_id(Bytes(RecorderId::kSize, 'x'));
    order.mutable_to()->set_address(address());
    process_.run(os::attempt(protocol::call(process_.host(), recorder, order, 10s)));
    const format::Hold hold = std::exchange(offered_, {});
    protocol::Keep& note = remains_.note_contents.emplace_back();
    *note.mutable_hold() = hold;
    std::vector<protocol::Wanted> objects;
    for (const format::Piece& piece : hold.pieces()) protocol::want(objects, piece);
    const protocol::Fetcher::Take add = [&](const auto& part) { note.add_objects(part.content()); };
    protocol::Fetcher fetcher(process_.host(), {recorder});
    process_.run(fetcher.fetch(objects, add));
  }

  const std::function<bool(const HoldId&)> wanted_;
  bool heard_all_ = false;
  std::set<MarkId> marks_;
  std::map<HoldId, protocol::HoldEntry> notes_;
  format::Hold offered_;
  std::set<ObjectId> read_;
  Remains remains_;
  sim::Process process_;
  protocol::Server gateway_;
};

class NoSpace : public ledger::Space {
  void require(uint64_t /*bytes*/) override { fail(Cause::kDiskFull, "it is only being read"); }
  void take(uint64_t /*bytes*/) override {}
  void give_back(uint64_t /*bytes*/) override {}
  uint64_t file_bytes() const override { return 0; }
  uint64_t room_bytes() const override { return 0; }
};

}  // namespace

Remains autopsy(sim::Storage disk, recorder::RecorderOptions options,
                const std::function<bool(const HoldId&)>& wanted) {
  under_way = true;
  // A keeper would go on to act on its own copy of the ledger.
  std::erase_if(disk.names, [](const auto& file) { return file.first.extension() == ".keeper"; });
  sim::Universe morgue;
  morgue.storage(options.machine) = std::move(disk);
  Examiner examiner(morgue, wanted);
  options.gateways = {examiner.address()};
  options.cold = {};
  sim::Process body(morgue, options.machine);
  body.start<recorder::Recorder>(body.host(), options, body.gatekeeper());
  morgue.run_until([&] { return examiner.heard_all(); }, 1min);
  morgue.run_for(2 * morgue.wires.usual_delay);
  Remains remains = examiner.examine(options.listen);
  under_way = false;
  return remains;
}

LedgerRemains ledger_autopsy(sim::Storage disk, const recorder::RecorderOptions& options) {
  sim::Universe morgue;
  morgue.storage(options.machine) = std::move(disk);
  sim::Process body(morgue, options.machine);
  NoSpace space;
  ledger::Storage files(body.host(), options.data, space);
  body.run(files.open());
  return {files.head(), files.is_whole(), files.promise(), files.vote() != nullptr};
}

bool in_autopsy() { return under_way; }

}  // namespace tickrec::simulation
