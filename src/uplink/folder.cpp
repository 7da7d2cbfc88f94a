#include "uplink/folder.hpp"

#include "base/files.hpp"
#include "base/text.hpp"
#include "os/signal.hpp"

namespace tickrec::uplink {
namespace {

using protocol::Caller;
using protocol::Keep;
using protocol::Store;

constexpr size_t kSampleBytes = 64;
constexpr size_t kSamples = 4;

class Here : public os::Listener {
 public:
  explicit Here(os::Address address) : address_(std::move(address)) {}
  os::Address address() const override { return address_; }

 private:
  os::Address address_;
};

Caller the_uplink(const std::string& /*token*/) {
  return {.expires_unix_ms = std::numeric_limits<int64_t>::max()};
}

}  // namespace

Folder::Folder(os::Host& machine, os::Path path, std::shared_ptr<os::File> file)
    : host_{machine.loop, machine.random, *this, machine.disk},
      path_(std::move(path)),
      file_(std::move(file)),
      gatekeeper_(machine.loop, the_uplink),
      server_(host_, gatekeeper_, path_) {
  if (!file_) open_by_name();

  using protocol::kAnyone;
  server_.on<Store>(kAnyone,
                    [this](const Caller&, Store request) { return store(std::move(request)); });
  server_.on<Keep>(kAnyone,
                   [this](const Caller&, Keep request) { return keep(std::move(request)); });
  server_.on<protocol::Ping>(
      kAnyone, [](const Caller&, const protocol::Ping&) { return protocol::Ping::Reply(); });
  server_.on<protocol::ListPieces>(kAnyone, [this](const Caller&, const protocol::ListPieces&) {
    const format::Archive archive = read();
    protocol::ListPieces::Reply reply;
    reply.mutable_pieces()->Add(archive.pieces().begin(), archive.pieces().end());
    return reply;
  });
}

UplinkOptions Folder::options() const {
  // With one copy a waypoint would cost as much as a base, so none comes between them.
  // An address travels as text, which a path need not be.
  return {.recorders = {printable(path_.native())},
          .copies = 1,
          .rescue_folders = {path_.parent_path()},
          .writer = std::string(kWriter),
          .base_interval_s = 60,
          .waypoint_interval_s = 60};
}

os::Task<Bytes> Folder::call(os::Address /*to*/, Bytes request, os::Duration /*timeout*/,
                             os::Lane /*lane*/) {
  co_await os::yield(host_.loop);
  co_return co_await service_->answer(std::string(), std::move(request), os::Duration());
}

std::unique_ptr<os::Listener> Folder::listen(const os::Address& address, os::Service& service) {
  service_ = &service;
  return std::make_unique<Here>(address);
}

void Folder::open_by_name() {
  host_.disk.make_folder(path_.parent_path());
  std::shared_ptr<os::File> file = host_.disk.open(path_, os::Disk::IfMissing::kCreate);
  sync_name(path_);
  file_ = std::move(file);
  forget_contents();
}

void Folder::forget_contents() {
  archive_.reset();
  holds_.clear();
  samples_.clear();
}

void Folder::sample_end() {
  const uint64_t size = std::min<uint64_t>(kSampleBytes, archive_->size());
  samples_.emplace(archive_->size() - size, file_->read(archive_->size() - size, size));
  if (samples_.size() > kSamples) samples_.erase(samples_.begin());
}

// Someone has emptied it, or put an earlier copy in its place. If that met a write, the file has
// its size again, and a hole.
bool Folder::has_lost_contents() const {
  return file_->size() < archive_->size() || file_->read(0, start_.size()) != start_ ||
         std::ranges::any_of(
             samples_,
             [this](const auto& sample) {
               return file_->read(sample.first, sample.second.size()) != sample.second;
             });
}

format::Archive Folder::read() const {
  return {std::bind_front(&os::File::read, file_), file_->size()};
}

// Every uplink writes the same start. So one that was cut or damaged is mended, and no file is
// begun again because it could not be read.
void Folder::resume(const format::SessionInfo& session) {
  const auto write = std::bind_front(&os::File::write, file_);
  const format::ArchiveWriter start(write, format::ArchiveKind::kRecording, session);
  start_ = file_->read(0, start.size());
  const format::Archive recording = read();
  archive_.emplace(write, recording);
  for (const format::Hold& hold : recording.holds()) holds_.emplace(hold.id());
}

template <typename Request>
typename Request::Reply Folder::take_objects(const Request& request,
                                             const format::SessionInfo& session,
                                             const Pieces& pieces) {
  require_sound_disk();
  if (file_->is_removed()) open_by_name();
  if (archive_ && has_lost_contents()) forget_contents();
  if (!archive_) resume(session);
  // A write that failed may have left part of an entry behind. Cutting a file that needs none
  // would have ext4 record its size ahead of its data.
  if (file_->size() > archive_->size()) file_->truncate(archive_->size());

  for (const Bytes& content : request.objects()) archive_->add(format::Object(content));
  sample_end();
  typename Request::Reply reply;
  list_missing(pieces, *reply.mutable_missing());
  return reply;
}

void Folder::list_missing(const Pieces& pieces, Ids& missing) const {
  for (const format::Piece& piece : pieces) {
    for (const Bytes& id : piece.objects()) {
      if (!archive_->has(ObjectId(id))) *missing.Add() = id;
    }
  }
}

// The file is the mark's only copy, and anyone may have written to it.
void Folder::forget_damaged(const Pieces& pieces) {
  const format::Archive::ReadAt read_at = std::bind_front(&os::File::read, file_);
  for (const format::Piece& piece : pieces) {
    for (const Bytes& id : piece.objects()) archive_->forget_if_damaged(ObjectId(id), read_at);
  }
}

// After a failed sync the bytes may be gone, whatever a later one says.
void Folder::require_sound_disk() const {
  if (sync_failed_) fail(Cause::kSystem, "{} could not be synced; check its disk", path_.string());
}

os::Task<> Folder::sync() {
  auto synced = co_await os::attempt(file_->sync());
  sync_failed_ = sync_failed_ || !synced;
  require_sound_disk();
}

// While the room lives, a power cut would take the uplink's copy too, so a sync would gain nothing.
os::Task<Store::Reply> Folder::store(Store request) {
  Store::Reply reply = take_objects(request, request.session(), request.pieces());
  if (!reply.missing().empty()) co_return reply;
  for (const format::Piece& piece : request.pieces()) archive_->add(piece);
  if (request.ended()) co_await sync();
  reply.set_synced(request.to_sync_size());
  co_return reply;
}

os::Task<Keep::Reply> Folder::keep(Keep request) {
  const format::Hold& hold = request.hold();
  if (std::ranges::count(hold.pieces(), format::Piece::RANGE, &format::Piece::kind) > 0)
    fail(Cause::kInvalid, "a recording's holds name every piece");
  Keep::Reply reply = take_objects(request, hold.session(), hold.pieces());
  reply.set_answer(Keep::Reply::MISSING);
  if (!reply.missing().empty()) co_return reply;
  forget_damaged(hold.pieces());
  list_missing(hold.pieces(), *reply.mutable_missing());
  if (!reply.missing().empty()) co_return reply;

  if (!holds_.contains(HoldId(hold.id()))) archive_->add(hold);
  holds_.emplace(hold.id());
  co_await sync();
  reply.set_answer(Keep::Reply::HELD);
  co_return reply;
}

}  // namespace tickrec::uplink
