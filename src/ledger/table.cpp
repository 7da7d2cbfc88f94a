#include "ledger/table.hpp"

#include <xxhash.h>

namespace tickrec::ledger {
namespace {

uint64_t hash_of(BytesView key, BytesView value) {
  return XXH3_64bits_withSeed(value.data(), value.size(), XXH3_64bits(key.data(), key.size()));
}

}  // namespace

void Rows::write(BytesView key, std::optional<BytesView> value, uint64_t file) {
  auto place = cells_.lower_bound(key);
  if (place != cells_.end() && place->first == key) {
    bytes_ -= key.size() + place->second.value.size();
    sum_ -= hash_of(key, place->second.value);
    if (!value) cells_.erase(place);
  } else if (value) {
    place = cells_.emplace_hint(place, key, Cell());
  }
  if (!value) return;
  bytes_ += key.size() + value->size();
  sum_ += hash_of(key, *value);
  place->second = {Bytes(*value), file};
}

std::optional<Bytes> Table::get(BytesView key) const {
  if (const auto written = writes_.find(key); written != writes_.end()) return written->second;
  const auto found = base_.cells().find(key);
  if (found == base_.cells().end()) return std::nullopt;
  return found->second.value;
}

std::vector<std::pair<Bytes, Bytes>> Table::scan(BytesView first, BytesView end,
                                                 size_t limit) const {
  std::vector<std::pair<Bytes, Bytes>> found;
  auto old = base_.cells().lower_bound(first);
  auto written = writes_.lower_bound(first);
  while (found.size() < limit) {
    const bool has_old = old != base_.cells().end() && old->first < end;
    const bool has_written = written != writes_.end() && written->first < end;
    if (!has_old && !has_written) break;
    if (!has_written || (has_old && old->first < written->first)) {
      found.emplace_back(old->first, old->second.value);
      ++old;
      continue;
    }
    if (has_old && old->first == written->first) ++old;
    if (const std::optional<Bytes>& value = written->second)
      found.emplace_back(written->first, *value);
    ++written;
  }
  return found;
}

void Table::write(BytesView key, std::optional<Bytes> value) {
  const std::optional<Bytes> before = get(key);
  if (before == value) return;
  if (before) sum_ -= hash_of(key, *before);
  if (value) sum_ += hash_of(key, *value);
  written_bytes_ += key.size() + (value ? value->size() : 0);
  writes_.insert_or_assign(Bytes(key), std::move(value));
}

}  // namespace tickrec::ledger
