#include "rerun/source/uploads.hpp"

#include <elf.h>

#include <mutex>

#include "format/compression.hpp"
#include "format/cutter.hpp"
#include "format/object.hpp"
#include "format/upload.hpp"
#include "protocol/uploads.pb.h"
#include "rerun/source/build_cache.hpp"

namespace tickrec::rerun {
namespace {

using namespace std::chrono_literals;

constexpr size_t kPartBytes = 1 * limits::kMiB;
constexpr uint64_t kBytesInAMessage = 8 * limits::kMiB;
constexpr os::Duration kTimeoutPerByte = 5us;  // 200 kB/s.

template <typename Request>
typename Request::Reply call(os::RealHost& real, const os::Address& gateway, const Request& request,
                             uint64_t bytes) {
  const os::Duration timeout =
      protocol::Gateways::kTimeout + kTimeoutPerByte * static_cast<int64_t>(bytes);
  return real.run(protocol::call(real.host(), gateway, request, timeout, os::bulk_lane(0)));
}

// That of a gateway of 0.3.0 too, which knows no such call.
bool is_the_gateways_own(const Error& error) { return error.cause() != Cause::kDenied; }

bool may_start_a_patch(BytesView part) {
  return std::ranges::any_of(std::array{ELFMAG, "tickrec patch"}, [&](BytesView start) {
    return part.starts_with(start.substr(0, part.size()));
  });
}

}  // namespace

Uploads::Sent Uploads::send(BytesView patch) {
  limits::check_bytes("the patch", patch.size(), format::kUploadBytes);
  std::vector<format::UploadPart> parts;
  format::Cutter cutter(kPartBytes, [&](BytesView part) {
    parts.push_back({format::object_id(part), static_cast<uint32_t>(part.size())});
  });
  cutter.add(patch);
  cutter.end();
  Sent sent{format::encode_upload_list(parts)};

  // A batch's lanes would each send all of it.
  static std::mutex one_at_a_time;
  const std::scoped_lock lock(one_at_a_time);
  // In one order, so that the next build goes to the gateway that has this one.
  std::ranges::sort(gateways_);
  std::string trouble = "the settings name none";
  for (const os::Address& gateway : gateways_) {
    try {
      sent.new_bytes = send_to(gateway, patch, sent.list);
      return sent;
    } catch (const Error& error) {
      if (!is_the_gateways_own(error)) throw;
      trouble = error.what();
    }
  }
  fail(Cause::kUnavailable, "no gateway took the patch: {}", trouble);
}

uint64_t Uploads::send_to(const os::Address& gateway, BytesView patch, BytesView list) {
  std::vector<BytesView> parts;
  for (const format::UploadPart& part : format::parse_upload_list(list)) {
    parts.push_back(patch.substr(0, part.bytes));
    patch.remove_prefix(part.bytes);
  }
  protocol::OfferUpload offer;
  offer.set_list(Bytes(list));
  const protocol::OfferUpload::Reply offered = call(real_, gateway, offer, list.size());
  uint64_t total_bytes = 0;
  for (auto next = offered.missing().begin(); next != offered.missing().end();) {
    protocol::PutParts put;
    uint64_t bytes = 0;
    for (; next != offered.missing().end() && bytes < kBytesInAMessage; ++next) {
      if (*next >= parts.size()) fail(Cause::kUnavailable, "it asks for a part that there is not");
      bytes += (*put.add_frames() = format::compress(parts[*next])).size();
    }
    call(real_, gateway, put, bytes);
    total_bytes += bytes;
  }
  return total_bytes;
}

std::vector<std::optional<Bytes>> Uploads::fetch_parts(const std::vector<ObjectId>& hashes) {
  std::vector<std::optional<Bytes>> parts(hashes.size());
  for (const os::Address& gateway : std::vector(gateways_)) {
    protocol::GetParts get;
    std::vector<size_t> places;
    for (size_t place = 0; place < parts.size(); ++place) {
      if (parts[place]) continue;
      places.push_back(place);
      get.add_hashes(hashes[place].bytes());
    }
    if (places.empty()) break;
    try {
      const protocol::GetParts::Reply got =
          call(real_, gateway, get, std::min(kBytesInAMessage, hashes.size() * kPartBytes));
      for (int i = 0; i < got.frames_size() && i < std::ssize(places); ++i) {
        if (got.frames(i).empty()) continue;
        Bytes part = format::decompress(got.frames(i), format::kUploadPartBytes);
        if (format::object_id(part) == hashes[places[i]]) parts[places[i]] = std::move(part);
      }
    } catch (const Error& error) {
      if (!is_the_gateways_own(error)) throw;
      silence_ = error;
      std::erase(gateways_, gateway);
    }
    // The one that had these has the next ones too.
    if (const auto found = std::ranges::find(gateways_, gateway);
        found != gateways_.end() && parts[places.front()])
      std::rotate(gateways_.begin(), found, found + 1);
  }
  return parts;
}

std::optional<Bytes> Uploads::find_list(const ObjectId& id) {
  std::optional<Bytes> list = std::move(fetch_parts({id}).front());
  return list && format::is_upload_list(*list) ? list : std::nullopt;
}

SharedBytes Uploads::fetch(BytesView list) {
  const std::vector<format::UploadPart> parts = format::parse_upload_list(list);
  const ObjectId id = format::object_id(list);
  if (SharedBytes cached = find_cached_build(id); !cached.empty()) return cached;
  SharedBytes::Writer file(0);
  uint64_t end = 0;
  for (auto next = parts.begin(); next != parts.end();) {
    auto part = next;
    std::vector<ObjectId> hashes;
    for (uint64_t bytes = 0; next != parts.end() && bytes < kBytesInAMessage; ++next) {
      hashes.push_back(next->hash);
      bytes += next->bytes;
    }
    for (const std::optional<Bytes>& bytes : fetch_parts(hashes)) {
      if (!bytes && silence_)
        fail(Cause::kUnavailable, "the patch cannot be fetched: {}", silence_->what());
      if (!bytes) fail(Cause::kNotFound, "the gateways lack a part of the patch; upload it again");
      if (bytes->size() != part++->bytes)
        fail(Cause::kInvalid, "the list of the patch's parts has a wrong size");
      // A short list can name gigabytes.
      if (end == 0 && !may_start_a_patch(*bytes))
        fail(Cause::kInvalid, "the upload is not an x86-64 shared library, nor changed files");
      file.write(std::exchange(end, end + bytes->size()), *bytes);
    }
  }
  SharedBytes patch = std::move(file).finish();
  cache_build(id, patch);
  return patch;
}

}  // namespace tickrec::rerun
