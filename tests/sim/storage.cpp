#include "sim/storage.hpp"

#include <algorithm>

namespace tickrec::sim {
namespace {

constexpr size_t kPageBytes = Content::kPageBytes;
constexpr size_t kSectorBytes = 512;

Content after_power_loss(const Inode& inode, SeededRandom& random) {
  Content kept = inode.durable;
  const uint64_t survival = random.below(3);  // Of none, half or all of the sectors.
  if (survival == 0) return kept;
  kept.resize(inode.cached.size);
  for (const auto& [number, page] : inode.cached.pages) {
    const auto old = inode.durable.pages.find(number);
    if (old != inode.durable.pages.end() && old->second == page) continue;
    for (uint64_t at = number * kPageBytes; at < (number + 1) * kPageBytes; at += kSectorBytes) {
      if (survival == 2 || random.chance(0.5)) kept.write(at, inode.cached.read(at, kSectorBytes));
    }
  }
  return kept;
}

void invert(Inode& inode, uint64_t offset) {
  const Bytes inverted(1, static_cast<char>(~inode.cached.read(offset, 1)[0]));
  inode.cached.write(offset, inverted);
  if (offset < inode.durable.size) inode.durable.write(offset, inverted);
}

}  // namespace

Bytes Content::read(uint64_t offset, size_t count) const {
  Bytes bytes(offset < size ? std::min<uint64_t>(count, size - offset) : 0, '\0');
  const uint64_t end = offset + bytes.size();
  for (auto page = pages.lower_bound(offset / kPageBytes);
       !bytes.empty() && page != pages.end() && page->first * kPageBytes < end; ++page) {
    const uint64_t from = std::max(offset, page->first * kPageBytes);
    const uint64_t to = std::min(end, (page->first + 1) * kPageBytes);
    std::copy_n(page->second->data() + from % kPageBytes, to - from, &bytes[from - offset]);
  }
  return bytes;
}

void Content::write(uint64_t offset, BytesView bytes) {
  while (!bytes.empty()) {
    auto& page = pages[offset / kPageBytes];
    if (page.use_count() != 1)
      page = page ? std::make_shared<Page>(*page) : std::make_shared<Page>();
    const size_t count =
        bytes.copy(page->data() + offset % kPageBytes, kPageBytes - offset % kPageBytes);
    bytes.remove_prefix(count);
    offset += count;
    size = std::max(size, offset);
  }
}

void Content::zero(uint64_t offset, uint64_t count) {
  for (const uint64_t end = std::min(size, offset + count); offset < end;) {
    const size_t part = std::min(end - offset, kPageBytes - offset % kPageBytes);
    if (part == kPageBytes) {
      pages.erase(offset / kPageBytes);
    } else if (pages.contains(offset / kPageBytes)) {
      write(offset, Bytes(part, '\0'));
    }
    offset += part;
  }
}

void Content::resize(uint64_t new_size) {
  if (new_size < size) zero(new_size, size - new_size);
  size = new_size;
}

void Storage::lose_power(SeededRandom& random) {
  for (const auto& [path, inode] : names) {
    if (random.chance(0.5)) durable_names[path] = inode;
  }
  std::erase_if(durable_names, [&](const auto& name) {
    return !names.contains(name.first) && random.chance(0.5);
  });
  for (auto& [path, inode] : durable_names) {
    const Content kept = after_power_loss(*inode, random);
    inode = std::make_shared<Inode>(Inode{kept, kept});
  }
  names = durable_names;
}

Storage Storage::copy() const {
  Storage other = *this;
  for (auto& [path, inode] : other.names) {
    inode = std::make_shared<Inode>(Inode{inode->cached, inode->cached});
  }
  other.durable_names = other.names;
  return other;
}

Storage Storage::durable_copy() const {
  Storage other;
  for (const auto& [path, inode] : durable_names) {
    other.names[path] = std::make_shared<Inode>(Inode{inode->durable, inode->durable});
  }
  other.durable_names = other.names;
  return other;
}

bool Storage::damage(SeededRandom& random) {
  std::vector<Inode*> written;
  for (const auto& [path, inode] : names) {
    if (inode->cached.size > 0 && !inode->cached.pages.empty()) written.push_back(inode.get());
  }
  if (written.empty()) return false;
  Inode& inode = *written[random.below(written.size())];
  const auto page = std::next(inode.cached.pages.begin(), random.below(inode.cached.pages.size()));
  const uint64_t offset = (page->first * kPageBytes + random.below(kPageBytes)) % inode.cached.size;
  invert(inode, offset);
  return true;
}

int Storage::rot(BytesView bytes) {
  int places = 0;
  for (const auto& [path, inode] : names) {
    const size_t offset = inode->cached.read(0, inode->cached.size).find(bytes);
    if (offset == Bytes::npos) continue;
    invert(*inode, offset);
    ++places;
  }
  return places;
}

uint64_t Storage::used_bytes() const {
  uint64_t used = 0;
  for (const auto& [path, inode] : names) used += inode->cached.size;
  return used;
}

}  // namespace tickrec::sim
