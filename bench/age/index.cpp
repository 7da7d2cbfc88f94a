// Measures a recorder's index: the heap that its store takes, for each byte on its disk.
#include <malloc.h>

#include <CLI/CLI.hpp>

#include "os/real_host.hpp"
#include "recorder/store/store.hpp"

namespace tickrec::recorder {
namespace {

using format::Piece;

// What one recorder was seen to get from a room of reference.toml, without its clients' uploads.
constexpr size_t kRunBytes = 8'300;
constexpr size_t kReportBytes = 40;
constexpr uint64_t kSecondsBetweenReports = 10;
constexpr uint64_t kSecondsBetweenCheckpoints = 60;
constexpr size_t kLastingObjects = 146;         // Of a checkpoint.
constexpr size_t kLastingObjectBytes = 35'000;  // The room's own quarter of each.
constexpr size_t kNewObjects = 10;
constexpr size_t kNewObjectBytes = 100'000;
constexpr uint64_t kSessionSeconds = 3600;
constexpr uint64_t kStepsPerSecond = 30;
constexpr uint64_t kLeadUpSeconds = 600;

double heap_bytes() {
  const struct mallinfo2 heap = ::mallinfo2();
  return static_cast<double>(heap.uordblks + heap.hblkhd);
}

class Room {
 public:
  Room(os::Random& random, Store& store) : random_(random), store_(store) {
    *hold_.mutable_session()->mutable_id() = random.id<SessionId>().bytes();
    hold_.mutable_mark()->set_session(hold_.session().id());
  }

  // Each mark holds the ten minutes before it, and they do not overlap.
  os::Task<> play(bool marked) {
    protocol::Store request;
    const Piece lasting = add(request, Piece::BASE, {}, kLastingObjects, kLastingObjectBytes);
    request.clear_pieces();
    for (uint64_t second = 0; second < kSessionSeconds; ++second) {
      const StepRange steps{Step(second * kStepsPerSecond),
                            Step((second + 1) * kStepsPerSecond - 1)};
      if (second % kSecondsBetweenCheckpoints == 0) {
        Piece& base =
            add(request, Piece::BASE, {steps.first, steps.first}, kNewObjects, kNewObjectBytes);
        base.mutable_objects()->MergeFrom(lasting.objects());
      }
      add(request, Piece::LOG, steps, 1, kRunBytes);
      if (second % kSecondsBetweenReports == 0) add(request, Piece::REPORT, steps, 1, kReportBytes);
      hold_.mutable_pieces()->MergeFrom(request.pieces());
      *request.mutable_session() = hold_.session();
      co_await store_.store(std::exchange(request, {}));
      if ((second + 1) % kLeadUpSeconds != 0) continue;
      if (marked) co_await mark();
      hold_.clear_pieces();
    }
  }

 private:
  Piece& add(protocol::Store& request, Piece::Kind kind, StepRange steps, size_t count,
             size_t bytes) {
    std::vector<format::Object> objects;
    while (objects.size() < count) {
      Bytes content = random_.bytes(ObjectId::kSize);
      content.resize(bytes);
      request.add_objects(content);
      objects.emplace_back(std::move(content));
    }
    return *request.add_pieces() = format::pack(kind, steps, std::move(objects)).piece;
  }

  os::Task<> mark() {
    hold_.set_id(random_.id<HoldId>().bytes());
    hold_.mutable_mark()->set_id(random_.id<MarkId>().bytes());
    protocol::Keep keep;
    *keep.mutable_hold() = hold_;
    const protocol::Keep::Reply reply = co_await store_.keep(std::move(keep));
    TICKREC_ASSERT(reply.answer() == protocol::Keep::Reply::HELD);
  }

  os::Random& random_;
  Store& store_;
  format::Hold hold_;
};

os::Task<> measure(os::Host& host, os::Path folder, size_t sessions, bool marked) {
  constexpr uint64_t kBudgetBytes = 1'000'000'000'000;
  host.disk.make_folder(folder);
  for (const bool restarted : {false, true}) {
    const double before = heap_bytes();
    const os::Time start = host.loop.now();
    Store store(host, folder, kBudgetBytes, 0.5, std::chrono::minutes(10));
    co_await store.open();
    const std::chrono::duration<double, std::milli> opening = host.loop.now() - start;
    for (size_t i = 0; i < sessions && !restarted; ++i) {
      Room room(host.random, store);
      co_await room.play(marked && i % 2 == 0);
    }
    co_await store.volume.sync_all();
    const double index = heap_bytes() - before;
    const auto disk = static_cast<double>(store.volume.used_bytes());
    fmt::print("{}, {}: {:.1f} MB for {:.0f} MB, {:.2f}%\n", marked ? "half held" : "no marks",
               restarted ? fmt::format("restarted in {:.0f} ms", opening.count()) : "running",
               index / 1e6, disk / 1e6, 100 * index / disk);
  }
  std::filesystem::remove_all(folder);
}

}  // namespace
}  // namespace tickrec::recorder

int main(int argc, char** argv) {
  using namespace tickrec;
  std::string folder;
  size_t sessions = 10;
  CLI::App app("Measures a recorder's index. Example: index-bench /tmp/index-bench");
  app.add_option("FOLDER", folder, "A new one. It is removed at the end")
      ->required()
      ->check(CLI::NonexistentPath);
  app.add_option("--sessions", sessions, "Of an hour, and 100 MB, each");
  CLI11_PARSE(app, argc, argv);
  os::RealHost real;
  for (const bool marked : {false, true})
    real.run(recorder::measure(real.host(), folder, sessions, marked));
}
