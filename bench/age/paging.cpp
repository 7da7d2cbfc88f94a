// A recorder with terabytes of reference rooms: its memory, and its time from a restart until its
// oldest mark is served.
//
// A few hundred sessions are really recorded, with stub payloads but for the oldest. Each of the
// rest has a real row and a real listing, copied from one of those under new ids, but its table and
// its objects are sparse files of the true number and size. A restart reads neither.
#include <fcntl.h>
#include <signal.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <fstream>

#include "base/fd.hpp"
#include "base/log.hpp"
#include "base/process.hpp"
#include "os/real_host.hpp"
#include "protocol/fetcher.hpp"
#include "protocol/rpc.hpp"
#include "recorder/recorder.hpp"
#include "recorder/store/store.hpp"

namespace tickrec::recorder {
namespace {

using namespace std::chrono_literals;
using format::Piece;

// What one recorder gets from a room of reference.toml, as in index.cpp.
constexpr uint64_t kSessionSeconds = 900;
constexpr uint64_t kSessionBytes = 34'500'000;
constexpr uint64_t kStepsPerSecond = 30;
constexpr size_t kMapObjects = 110;
constexpr size_t kOwnObjects = 36;
constexpr size_t kNewObjects = 10;  // Of each checkpoint.
constexpr size_t kMaps = 40;
// Marks then fill half of the disk.
constexpr uint64_t kMarksInSession = 2;
constexpr size_t kHoldsOfMark = 4;
constexpr uint64_t kBudgetBytes = 1'000'000'000'000'000;
constexpr uint32_t kSegmentBytes = 32 << 20;
constexpr double kLongestListingS = 300;

struct Plan {
  std::string folder;
  double terabytes = 4;
  size_t rooms = 100;
  size_t recorded = 400;
  int restarts = 3;
};

// A sparse segment reads as one that is full of sound entries, so that the scrub has its true work.
class SparseSegment final : public os::File {
 public:
  explicit SparseSegment(SegmentId id) : id_(id) {}

  uint64_t size() override { return kSegmentBytes; }
  Bytes read(uint64_t offset, size_t size) override {
    constexpr uint32_t kEntryBytes = 32 << 10;
    const Bytes payload(kEntryBytes - kEntryHeaderBytes, '.');
    const uint64_t end = std::min<uint64_t>(offset + size, kSegmentBytes);
    Bytes entries;
    for (uint64_t at = offset - offset % kEntryBytes; at < end; at += kEntryBytes)
      entries += encode_entry(id_, at, EntryKind::kObject, {payload});
    return offset < end ? entries.substr(offset % kEntryBytes, end - offset) : "";
  }
  void forget_cached(uint64_t, uint64_t) override {}

  void write(uint64_t, BytesView) override { refuse(); }
  void truncate(uint64_t) override { refuse(); }
  void allocate(uint64_t, uint64_t) override { refuse(); }
  void discard(uint64_t, uint64_t) override { refuse(); }
  void start_writeback(uint64_t, uint64_t) override { refuse(); }
  os::Task<> sync() override { refuse(); }
  bool try_lock() override { refuse(); }

 private:
  [[noreturn]] static void refuse() { fail(Cause::kSystem, "it was opened only to be read"); }

  SegmentId id_;
};

// The sparse files would otherwise seem to fill the disk, and be evicted.
class RoomyDisk final : public os::Disk {
 public:
  explicit RoomyDisk(os::Disk& disk) : disk_(disk) {}

  std::shared_ptr<os::File> open(const os::Path& path, IfMissing if_missing) override {
    return disk_.open(path, if_missing);
  }
  std::shared_ptr<os::File> open_to_read(const os::Path& path) override {
    const auto name = Segment::Name::parse(path.filename().native());
    struct stat status{};
    if (name && ::stat(path.c_str(), &status) == 0 && status.st_size == kSegmentBytes &&
        status.st_blocks == 0)
      return std::make_shared<SparseSegment>(name->id);
    return disk_.open_to_read(path);
  }
  std::vector<std::string> list(const os::Path& folder) override { return disk_.list(folder); }
  void make_folder(const os::Path& folder) override { disk_.make_folder(folder); }
  void remove(const os::Path& path) override { disk_.remove(path); }
  void rename(const os::Path& from, const os::Path& to) override { disk_.rename(from, to); }
  os::Task<> sync_folder(os::Path folder) override { return disk_.sync_folder(std::move(folder)); }
  uint64_t free_bytes(const os::Path& /*folder*/) override { return kBudgetBytes; }

 private:
  os::Disk& disk_;
};

class Room {
 public:
  Room(os::Random& random, Store& store, size_t map, bool is_full_size)
      : random_(random), store_(store), map_(map), scale_(is_full_size ? 1 : 0) {
    session_.set_id(random.id<SessionId>().bytes());
    session_.set_room("a reference room");
    session_.set_game("synthetic");
    session_.set_map(fmt::format("map-{}", map));
    session_.set_machine("rooms-0417.example.com");
    session_.set_build(random.id<ObjectId>().bytes());
  }

  // Gives its first mark.
  os::Task<MarkId> play(uint64_t seconds) {
    protocol::Store request;
    Piece lasting;
    for (size_t i = 0; i < kMapObjects; ++i)
      attach(request, lasting, fmt::format("{:>{}}", fmt::format("{}/{}", map_, i), 64));
    add_objects(request, lasting, kOwnObjects, 140'000);
    add(request, Piece::BUILD, {}).add_objects(lasting.objects(0));
    std::vector<Piece> pieces;
    std::optional<MarkId> first;
    for (uint64_t second = 0; second < seconds; ++second) {
      const StepRange steps{Step(second * kStepsPerSecond),
                            Step((second + 1) * kStepsPerSecond - 1)};
      if (second % 60 == 0) {
        Piece& base = add(request, Piece::BASE, {steps.first, steps.first});
        add_objects(request, base, kNewObjects, 100'000);
        base.mutable_objects()->MergeFrom(lasting.objects());
      }
      add_objects(request, add(request, Piece::LOG, steps), 1, 8'300);
      if (second % 10 == 0) add_objects(request, add(request, Piece::REPORT, steps), 1, 0);
      if ((second + 1) % 30 != 0) continue;
      pieces.insert(pieces.end(), request.pieces().begin(), request.pieces().end());
      *request.mutable_session() = session_;
      request.set_ended(second + 1 == kSessionSeconds);
      co_await store_.store(std::exchange(request, {}));
      if ((second + 1) % (kSessionSeconds / kMarksInSession) != 0) continue;
      const MarkId id = co_await mark(pieces, second);
      first = first.value_or(id);
    }
    co_return first.value_or(MarkId());
  }

 private:
  static Piece& add(protocol::Store& request, Piece::Kind kind, StepRange steps) {
    Piece& piece = *request.add_pieces();
    piece.set_kind(kind);
    *piece.mutable_steps() = format::to_steps(steps);
    return piece;
  }
  static void attach(protocol::Store& request, Piece& piece, Bytes content) {
    piece.add_objects(format::object_id(content).bytes());
    piece.set_bytes(piece.bytes() + content.size());
    request.add_objects(std::move(content));
  }
  void add_objects(protocol::Store& request, Piece& piece, size_t count, size_t bytes) {
    for (size_t i = 0; i < count; ++i)
      attach(request, piece, random_.bytes(16) + Bytes(scale_ * bytes, '.'));
  }

  // The window has the last minute, and the other holds the minutes before.
  os::Task<MarkId> mark(const std::vector<Piece>& pieces, uint64_t second) {
    const auto id = random_.id<MarkId>();
    for (size_t number = 0; number < kHoldsOfMark; ++number) {
      protocol::Keep keep;
      format::Hold& hold = *keep.mutable_hold();
      hold.set_id(random_.id<HoldId>().bytes());
      hold.set_purpose(number == 0 ? format::Hold::WINDOW : format::Hold::LEAD_UP);
      *hold.mutable_session() = session_;
      hold.mutable_mark()->set_id(id.bytes());
      hold.mutable_mark()->set_session(session_.id());
      hold.mutable_mark()->set_note("enemies stopped taking damage near the second bridge");
      const uint64_t last = (second - 60 * number) * kStepsPerSecond;
      for (const Piece& piece : pieces) {
        const uint64_t step = piece.steps().first();
        if (piece.kind() == Piece::BUILD || (step <= last && step + 60 * kStepsPerSecond > last))
          *hold.add_pieces() = piece;
      }
      const protocol::Keep::Reply reply = co_await store_.keep(std::move(keep));
      TICKREC_ASSERT(reply.answer() == protocol::Keep::Reply::HELD);
    }
    co_return id;
  }

  os::Random& random_;
  Store& store_;
  size_t map_;
  size_t scale_;
  format::SessionInfo session_;
};

SegmentId add_sparse_segment(os::Host& host, const os::Path& folder, Lane lane) {
  const SegmentId id{host.random()};
  host.disk.open(folder / Segment::Name{lane, id}.text(), os::Disk::IfMissing::kCreate)
      ->truncate(kSegmentBytes);
  host.disk.open(folder / Segment::Label{id, kSegmentBytes}.text(), os::Disk::IfMissing::kCreate);
  return id;
}

// Rooms write side by side, so each session is spread over all the segments of its quarter hour.
os::Task<> add_copies(os::Host& host, Store& store, const Plan& plan, size_t count) {
  const Row& model = *store.catalogue.first_in(Order::kLog, 100).back();
  std::vector<SessionId> asked(1, model.session());
  const protocol::Inventory listing = *(co_await store.pager.list(std::move(asked))).front();
  const size_t spread = 2 + plan.rooms * kSessionBytes / kSegmentBytes;
  std::deque<SegmentId> segments;
  Row::Entry table{.offset = kSegmentBytes, .bytes = model.head.table.bytes};
  std::deque<Row> rows;
  uint64_t segment_count = 0;
  for (size_t number = 0; number < count; ++number) {
    for (; segment_count < spread + number * kSessionBytes / kSegmentBytes; ++segment_count)
      segments.push_back(add_sparse_segment(host, plan.folder, Lane::kLog));
    while (segments.size() > spread) segments.pop_front();
    table.offset += table.bytes;
    if (table.offset + table.bytes > kSegmentBytes)
      table = {add_sparse_segment(host, plan.folder, Lane::kTables), 0, table.bytes};

    Row& row = rows.emplace_back();
    row.decode(model.encode());
    row.head.session = host.random.id<SessionId>();
    row.head.generation = store.catalogue.next_generation();
    row.head.table = table;
    row.head.share_bytes = row.head.history_bytes = kSessionBytes / 2;
    row.claims.clear();
    for (const SegmentId segment : segments)
      row.claims.push_back(
          {segment, kSegmentBytes, static_cast<uint32_t>(kSessionBytes / spread), 1});
    protocol::Inventory copy = listing;
    copy.mutable_sessions(0)->set_id(row.session().bytes());
    std::map<MarkId, MarkId> marks;
    for (int i = 0; i < copy.holds_size(); ++i) {
      Row::Hold& hold = row.holds.at(i);
      hold.id = host.random.id<HoldId>();
      hold.mark = marks.try_emplace(hold.mark, host.random.id<MarkId>()).first->second;
      copy.mutable_holds(i)->mutable_hold()->set_id(hold.id.bytes());
    }
    const Place place = store.volume.append_table(copy.SerializeAsString());
    row.head.listing = {place.segment->id(), place.offset, place.bytes};
    store.catalogue.claim(row.head.listing);
    store.volume.write_row(row);
  }
  co_await store.volume.sync_all();
  store.volume.shelve_idle();
}

os::Task<MarkId> fill(os::Host& host, const Plan& plan) {
  host.disk.make_folder(plan.folder);
  Store store(host, plan.folder, kBudgetBytes, 0.5, 10min);
  co_await store.open({.least_stay = 0s});
  MarkId oldest;
  for (size_t number = 0; number < plan.recorded + plan.rooms; ++number) {
    Room room(host.random, store, number % kMaps, number == 0);
    const MarkId first = co_await room.play(kSessionSeconds / (number < plan.recorded ? 1 : 2));
    if (number == 0) oldest = first;
    co_await os::sleep(host.loop, 1ms);
  }
  co_await os::sleep(host.loop, 3s);
  TICKREC_ASSERT(store.catalogue.find(oldest) != nullptr);
  const auto sessions = static_cast<size_t>(plan.terabytes * 1e12 / kSessionBytes);
  fmt::print("{} sessions, of which {} are in memory and {} live\n", sessions,
             store.history.sessions().size(), plan.rooms);
  co_await add_copies(host, store, plan, sessions - std::min(sessions, plan.recorded));
  co_return oldest;
}

protocol::Gatekeeper lenient(os::Loop& loop) {
  return {loop, [](const std::string& token) {
            return protocol::Caller{token, token, protocol::Role::kServer, INT64_MAX};
          }};
}

// `words` are its address, the gateway's, and its folder.
void serve(const std::vector<std::string>& words) {
  log::set_level(log::Level::kError);
  keep_freed_buffers();  // As `tickrec recorder` does.
  os::RealHost real({.token = "bench"});
  RoomyDisk disk(real.host().disk);
  os::Host host(real.host(), disk);
  protocol::Gatekeeper gatekeeper = lenient(real.loop());
  const Recorder recorder(host,
                          {.listen = words.at(0),
                           .machine = "bench",
                           .gateways = {words.at(1)},
                           .data = words.at(2),
                           .budget_bytes = kBudgetBytes},
                          gatekeeper);
  real.run(real.stop_requested());
}

// The folder's own blocks stay cached, since only root could drop those, and for the whole machine.
void forget_cached(const os::Path& folder) {
  for (const auto& file : std::filesystem::directory_iterator(folder)) {
    const Fd fd(::open(file.path().c_str(), O_RDONLY | O_CLOEXEC), "open a segment");
    ::posix_fadvise(fd.get(), 0, 0, POSIX_FADV_DONTNEED);
  }
}

double peak_memory_mb(pid_t pid) {
  std::ifstream status(fmt::format("/proc/{}/status", pid));
  std::string word;
  while (status >> word && word != "VmHWM:") continue;
  double kib = 0;
  status >> kib;
  return kib * 1024 / 1e6;
}

os::Task<uint64_t> fetch_mark(os::Host& host, os::Address recorder, MarkId mark) {
  protocol::ListHolds question;
  question.set_mark(mark.bytes());
  for (;;) {
    auto listed = co_await os::attempt(protocol::call(host, recorder, question, 60s));
    if (!listed) {
      co_await os::sleep(host.loop, 10ms);
      continue;
    }
    TICKREC_ASSERT(listed->holds_size() == kHoldsOfMark);
    std::vector<protocol::Wanted> wanted;
    for (const format::Hold& hold : listed->holds()) {
      for (const Piece& piece : hold.pieces()) protocol::want(wanted, piece);
    }
    uint64_t bytes = 0;
    const protocol::Fetcher::Take take = [&](const format::Object& object) {
      bytes += object.size();
    };
    protocol::Fetcher fetcher(host, {recorder}, {}, listed->holds(0).session().id());
    const std::vector<ObjectId> missing = co_await fetcher.fetch(std::move(wanted), take);
    TICKREC_ASSERT(missing.empty());
    co_return bytes;
  }
}

os::Task<> restart(os::Host& host, const Plan& plan, os::Address address, MarkId oldest) {
  protocol::Gatekeeper gatekeeper = lenient(host.loop);
  protocol::Server gateway(host, gatekeeper, "127.0.0.1:0");
  uint64_t holds = 0;
  uint64_t used_bytes = 0;
  bool has_all = false;
  gateway.on<protocol::Inventory>(protocol::kServers,
                                  [&](const protocol::Caller&, const protocol::Inventory& heard) {
                                    holds += heard.holds_size();
                                    used_bytes = heard.usage().used_bytes();
                                    has_all = has_all || !heard.more();
                                    return protocol::Inventory::Reply();
                                  });
  const os::Address reports = gateway.address();
  forget_cached(plan.folder);
  const os::Time start = host.loop.now();
  const auto seconds = [&] {
    return std::chrono::duration<double>(host.loop.now() - start).count();
  };
  const pid_t pid = ::fork();
  TICKREC_ASSERT(pid >= 0);
  if (pid == 0) {
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);
    ::execl("/proc/self/exe", "paging-bench", "--serve", address.c_str(), reports.c_str(),
            plan.folder.c_str(), nullptr);
    ::_exit(1);
  }
  const uint64_t bytes = co_await fetch_mark(host, address, oldest);
  const double served_s = seconds();
  while (!has_all && seconds() < kLongestListingS) co_await os::sleep(host.loop, 10ms);
  fmt::print(
      "{:.2f} TB: {} holds {}listed by {:.1f} s; the oldest mark's {:.1f} MB served in "
      "{:.2f} s; {:.0f} MB of memory at most\n",
      static_cast<double>(used_bytes) / 1e12, holds, has_all ? "" : "so far ", seconds(),
      static_cast<double>(bytes) / 1e6, served_s, peak_memory_mb(pid));
  std::fflush(stdout);
  ::kill(pid, SIGKILL);
  ::waitpid(pid, nullptr, 0);
}

}  // namespace
}  // namespace tickrec::recorder

int main(int argc, char** argv) {
  using namespace tickrec;
  if (argc > 1 && std::string_view(argv[1]) == "--serve") {
    recorder::serve({argv + 2, argv + argc});
    return 0;
  }
  recorder::Plan plan;
  CLI::App app("Restarts a very large recorder. Example: paging-bench /tmp/paging-bench");
  app.add_option("FOLDER", plan.folder, "A new one. It takes about 1 GB, and is removed at the end")
      ->required()
      ->check(CLI::NonexistentPath);
  app.add_option("--terabytes", plan.terabytes, "That it holds");
  app.add_option("--rooms", plan.rooms, "That write to it at a time");
  app.add_option("--restarts", plan.restarts, "That are timed");
  CLI11_PARSE(app, argc, argv);
  os::RealHost real({.token = "bench"});
  recorder::RoomyDisk disk(real.host().disk);
  os::Host host(real.host(), disk);
  const MarkId oldest = real.run(recorder::fill(host, plan));
  protocol::Gatekeeper gatekeeper = recorder::lenient(host.loop);
  const os::Address address = protocol::Server(host, gatekeeper, "127.0.0.1:0").address();
  for (int count = 0; count < plan.restarts; ++count)
    real.run(recorder::restart(host, plan, address, oldest));
  std::filesystem::remove_all(plan.folder);
}
