#include "ledger/note_file.hpp"

#include <xxhash.h>

#include "base/log.hpp"
#include "os/offload.hpp"

namespace tickrec::ledger {
namespace {

constexpr const char* kName = "ledger-note";
constexpr const char* kDraftName = "ledger-note.new";
constexpr BytesView kMagic = "TRLN";
constexpr uint32_t kVersion = 1;
constexpr size_t kHeaderBytes = kMagic.size() + sizeof kVersion + sizeof(XXH64_hash_t);
constexpr uint64_t kMostBytes = 16'000'000;

}  // namespace

uint64_t folder_seed(std::string_view authority, const os::Address& address) {
  return XXH3_64bits_withSeed(address.data(), address.size(),
                              XXH3_64bits(authority.data(), authority.size()));
}

NoteFile::NoteFile(os::Host& host, os::Path folder, std::string_view authority,
                   const os::Address& address)
    : host_(host), folder_(std::move(folder)), seed_(folder_seed(authority, address)) {}

Bytes NoteFile::header_of(BytesView payload) const {
  Bytes header(kMagic);
  ByteWriter out(header);
  out.fixed(kVersion);
  out.fixed(XXH3_64bits_withSeed(payload.data(), payload.size(), seed_));
  return header;
}

LedgerNote NoteFile::read() const {
  if (folder_.empty()) return {};
  const os::Path path = folder_ / kName;
  try {
    const std::shared_ptr<os::File> file = host_.disk.open_to_read(path);
    const Bytes payload = file->read(kHeaderBytes, std::min(file->size(), kMostBytes));
    LedgerNote note;
    if (file->read(0, kHeaderBytes) == header_of(payload) && note.ParseFromString(payload))
      return note;
    fail(Cause::kDamaged, "it is damaged, or of another cluster, address or version");
  } catch (const Error& error) {
    if (error.cause() != Cause::kNotFound)
      log::warning("the note of the ledger is ignored", "file", path.native(), "why", error.what());
    return {};
  }
}

os::Task<bool> NoteFile::write(LedgerNote note) {
  if (folder_.empty()) co_return true;
  const Bytes payload = note.SerializeAsString();
  const os::Outcome<> written = co_await os::attempt(replace(header_of(payload) + payload));
  if (!written && !is_failing_)
    log::warning("could not write the note of the ledger", "why", written.error().what());
  is_failing_ = !written;
  co_return !is_failing_;
}

os::Task<> NoteFile::replace(Bytes content) {
  host_.disk.make_folder(folder_);
  const std::shared_ptr<os::File> file =
      host_.disk.open(folder_ / kDraftName, os::Disk::IfMissing::kCreate);
  const auto fill = [file, content = std::move(content)] {
    file->truncate(0);
    file->write(0, content);
  };
  co_await os::offload(host_.loop, fill);
  co_await file->sync();
  host_.disk.rename(folder_ / kDraftName, folder_ / kName);
  co_await host_.disk.sync_folder(folder_);
}

}  // namespace tickrec::ledger
