#include "sdk/capture/hasher.hpp"

#include "base/error.hpp"

namespace tickrec::capture {

Hasher::Hasher(std::span<char> world, Tracking tracking) : Hasher(world, {}, {}, tracking) {
  reset();
}

Hasher::Hasher(std::span<char> world, std::span<const char> before, StateHash hash,
               Tracking tracking)
    : world_(world),
      before_(before),
      page_hashes_(world.size() / kPageBytes),
      is_known_(page_hashes_.size(), before.empty()),
      sum_(static_cast<uint64_t>(hash)) {
  change_tracking(tracking);
}

void Hasher::change_tracking(Tracking tracking) {
  tracking_ = tracking;
  marks_.reset();
  tracker_.reset();
  if (tracking == Tracking::kMarks) {
    marks_.emplace(world_);
    return;
  }
  try {
    if (tracking != Tracking::kScan) tracker_.emplace(world_).protect(0, page_hashes_.size());
  } catch (const Error&) {
    tracker_.reset();  // Scanning gives the same hashes.
  }
}

StateHash Hasher::update(std::span<const WriteTracker::Run> parts) {
  // After a heavy step, reading every page again costs less than a fault for each written one.
  const bool heavy = changed_.size() > page_hashes_.size() / 10;
  changed_.clear();
  if (const auto pages = marks_ ? marks_->take() : std::nullopt) {
    rehash_marked(*pages, parts);
  } else {
    rehash_written(parts, heavy ? WriteTracker::Then::kLeaveOpen : WriteTracker::Then::kProtect);
  }
  if (marks_ && marks_->are_useless()) change_tracking(Tracking::kAutomatic);
  return hash();
}

// A page can be marked without being written, and so be outside the parts.
void Hasher::rehash_marked(std::span<const WrittenPage> pages,
                           std::span<const WriteTracker::Run> parts) {
  if (QuarterSums::would_pay(pages)) sums_.cover(page_hashes_.size());
  for (const WrittenPage written : pages) sums_.forget(written);
  auto part = parts.begin();
  for (size_t index = 0; index < pages.size(); ++index) {
    const uint32_t page = pages[index].page;
    if (const size_t ahead = index + kPagesToPrefetchAhead; ahead < pages.size())
      sums_.prefetch(&world_[pages[ahead].page * kPageBytes], pages[ahead].page);
    while (part != parts.end() && part->end <= page) ++part;
    if (part != parts.end() && part->first <= page)
      accept(pages[index], sums_.hash(&world_[page * kPageBytes], page));
  }
}

void Hasher::rehash_written(std::span<const WriteTracker::Run> parts, WriteTracker::Then then) {
  for (const WriteTracker::Run& part : parts) {
    const auto runs =
        tracker_ ? tracker_->written(then, part.first, part.end) : std::span(&part, 1);
    for (const WriteTracker::Run& run : runs) {
      for (size_t page = run.first; page < run.end; ++page) rehash(page);
    }
  }
}

void Hasher::grow(size_t size) {
  const size_t first = page_hashes_.size();
  world_ = {world_.data(), size};
  page_hashes_.resize(size / kPageBytes);
  is_known_.resize(size / kPageBytes, true);
  for (size_t page = first; page < page_hashes_.size(); ++page) rehash(page);
  change_tracking(tracking_);
}

StateHash Hasher::reset() {
  changed_.clear();
  if (tracker_) tracker_->protect(0, page_hashes_.size());
  for (size_t page = 0; page < page_hashes_.size(); ++page) rehash(page);
  return hash();
}

void Hasher::rehash(size_t page) {
  sums_.forget(page, page + 1);
  accept({static_cast<uint32_t>(page), kAllQuarters}, hash_page(&world_[page * kPageBytes], page));
}

void Hasher::accept(WrittenPage written, uint64_t hash) {
  const size_t page = written.page;
  if (!is_known_[page]) page_hashes_[page] = hash_page(&before_[page * kPageBytes], page);
  is_known_[page] = true;
  const uint64_t difference = hash - page_hashes_[page];
  if (difference == 0) return;
  page_hashes_[page] += difference;
  sum_ += difference;
  changed_.push_back(page);
}

}  // namespace tickrec::capture
