#include "cold/pack_store.hpp"

#include "cold/note.hpp"
#include "cold/pack.hpp"
#include "os/offload.hpp"
#include "os/scope.hpp"

namespace tickrec::cold {
namespace {

using IfThere = Bucket::IfThere;

constexpr const char* kIdentityName = "tickrec-cold-store-1";
constexpr size_t kIdentityBytes = 16;
constexpr const char* kClosed = "closed";
constexpr size_t kEditionBytes = 8;
constexpr size_t kEditionsTried = 4;
constexpr size_t kRemovedAtOnce = 8;
constexpr size_t kShards = 256;

bool is_hex(std::string_view text, size_t bytes) {
  return text.size() == 2 * bytes &&
         text.find_first_not_of("0123456789abcdef") == std::string_view::npos;
}

}  // namespace

os::Task<Bytes> PackStore::identify(os::Host& host, Bucket& bucket) {
  std::optional<Bytes> text = co_await bucket.get(kIdentityName);
  if (!text) {
    co_await bucket.put(kIdentityName, to_hex(host.random.bytes(kIdentityBytes)), IfThere::kLeave);
    text = co_await bucket.get(kIdentityName);
  }
  if (!text || !is_hex(*text, kIdentityBytes))
    fail(Cause::kDamaged, "its file {} is damaged; restore or delete that", kIdentityName);
  co_return from_hex(*text);
}

// No folder gets millions of entries.
std::string PackStore::path(std::string_view kind, std::string_view name) const {
  return fmt::format("{}/{}/{}/{}", folder_, kind, name.substr(0, 2), name);
}

std::string PackStore::folder_of(const MarkId& mark) const { return path("marks", mark.hex()); }

os::Task<PackEntry> PackStore::add(Claimant by, Objects objects) {
  PackEntry pack;
  for (const format::Object& object : objects) pack.add_objects(object.id().bytes());
  const std::string group = group_of(ids_of(pack));
  const std::vector<std::string> editions =
      co_await bucket_.list(path("packs", group), "", kEditionsTried);
  for (const std::string& edition : editions) {
    if (!is_hex(edition, kEditionBytes)) continue;
    pack.set_name(fmt::format("{}/{}", group, edition));
    co_await claim(by, pack.name());
    const bool is_closed = co_await bucket_.has(path("claims", pack.name() + "/" + kClosed));
    if (is_closed) continue;
    std::optional<Bytes> sealed = co_await bucket_.get(path("packs", pack.name()));
    if (!sealed) continue;
    const os::Outcome<Objects> opened = co_await os::attempt(open(pack, std::move(*sealed)));
    if (!opened) co_await write(pack, std::move(objects));
    co_return pack;
  }
  pack.set_name(group + "/" + to_hex(host_.random.bytes(kEditionBytes)));
  co_await claim(by, pack.name());
  co_await write(pack, std::move(objects));
  co_return pack;
}

// The mark's own folder comes first, so that remove() finds every claim.
os::Task<> PackStore::claim(Claimant by, std::string name) {
  TICKREC_ASSERT(by.tag.size() == Claimant::kTagBytes);
  std::string entry = to_hex(by.tag) + "-" + name;
  std::ranges::replace(entry, '/', '-');
  co_await bucket_.put(folder_of(by.mark) + "/" + entry, "", IfThere::kReplace);
  co_await bucket_.put(path("claims", fmt::format("{}/{}-{}", name, by.mark, to_hex(by.tag))), "",
                       IfThere::kReplace);
}

os::Task<> PackStore::write(PackEntry pack, Objects objects) {
  auto sealing = [name = pack.name(), objects = std::move(objects)] { return seal(name, objects); };
  Bytes sealed = co_await os::offload(host_.loop, std::move(sealing));
  co_await bucket_.put(path("packs", pack.name()), std::move(sealed), IfThere::kReplace);
  co_await read(std::move(pack));
}

os::Task<PackStore::Objects> PackStore::read(PackEntry pack) {
  std::optional<Bytes> sealed = co_await bucket_.get(path("packs", pack.name()));
  if (!sealed) fail(Cause::kDamaged, "pack {} is missing", pack.name());
  co_return co_await open(std::move(pack), std::move(*sealed));
}

os::Task<PackStore::Objects> PackStore::open(PackEntry pack, Bytes sealed) {
  auto opening = [pack = std::move(pack), sealed = std::move(sealed)] {
    return unseal(pack.name(), ids_of(pack), sealed);
  };
  co_return co_await os::offload(host_.loop, std::move(opening));
}

os::Task<> PackStore::mend(Claimant by, PackEntry pack, Objects objects) {
  TICKREC_ASSERT(std::ranges::equal(ids_of(pack), objects, {}, {}, &format::Object::id));
  co_await claim(by, pack.name());
  co_await write(std::move(pack), std::move(objects));
}

os::Task<bool> PackStore::is_claimed(std::string name) {
  const std::vector<std::string> claims = co_await bucket_.list(path("claims", name), "", 2);
  co_return std::ranges::any_of(claims, [](const std::string& by) { return by != kClosed; });
}

os::Task<> PackStore::give_up(MarkId mark, std::string entry) {
  const std::string tag = entry.substr(0, entry.find('-'));
  std::string name = entry.substr(tag.size() + 1);
  std::ranges::replace(name, '-', '/');
  co_await bucket_.remove(path("claims", fmt::format("{}/{}-{}", name, mark, tag)));
  const std::string closed = path("claims", name + "/" + kClosed);
  bool is_kept = co_await is_claimed(name);
  if (!is_kept) {
    co_await bucket_.put(closed, "", IfThere::kReplace);
    is_kept = co_await is_claimed(name);
  }
  if (!is_kept) {
    co_await bucket_.remove(path("packs", name));
    co_await bucket_.remove(closed);
  }
  co_await bucket_.remove(folder_of(mark) + "/" + entry);
}

os::Task<> PackStore::remove(MarkId mark, std::vector<Bytes> tags) {
  const auto is_chosen = [&](const std::string& entry) {
    const auto is_its_tag = [&](const Bytes& tag) { return entry.starts_with(to_hex(tag)); };
    return std::ranges::count(entry, '-') == 2 && entry.find('.') == std::string::npos &&
           (tags.empty() || std::ranges::any_of(tags, is_its_tag));
  };
  for (std::string after;;) {
    const std::vector<std::string> entries =
        co_await bucket_.list(folder_of(mark), after, kRemovedAtOnce);
    os::Group<bool> removals(host_.loop);
    for (const std::string& entry : entries) {
      if (is_chosen(entry)) removals.add(true, give_up(mark, entry));
    }
    while (auto removed = co_await removals.next()) *removed->outcome;
    if (entries.size() < kRemovedAtOnce) co_return;
    after = entries.back();
  }
}

os::Task<std::vector<MarkId>> PackStore::some_marks(size_t limit) {
  std::vector<MarkId> marks;
  const std::vector<std::string> shards = co_await bucket_.list(folder_ + "/marks", "", kShards);
  if (shards.empty()) co_return marks;
  const std::string& shard = shards[host_.random.below(shards.size())];
  const std::string folder = folder_ + "/marks/" + shard;
  std::vector<std::string> names = co_await bucket_.list(folder, "", limit);
  if (names.size() == limit && host_.random.below(4) > 0)
    names = co_await bucket_.list(folder, shard + to_hex(host_.random.bytes(2)), limit);
  for (const std::string& name : names) {
    if (is_hex(name, MarkId::kSize)) marks.push_back(MarkId::parse(name));
  }
  co_return marks;
}

}  // namespace tickrec::cold
