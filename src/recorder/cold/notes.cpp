#include "recorder/cold/notes.hpp"

namespace tickrec::recorder {
namespace {

// About 60 MB at most.
constexpr size_t kMostNotes = 512;
constexpr size_t kMostObjects = 250'000;
constexpr size_t kMostPlaces = 4;

}  // namespace

SharedNote Notes::find(const ObjectId& root) {
  const auto found = std::ranges::find(open_, root, &OpenNote::root);
  if (found == open_.end()) return nullptr;
  open_.splice(open_.begin(), open_, found);
  return open_.front();
}

os::Task<SharedNote> Notes::peek(format::Piece piece) {
  std::vector<ObjectId> ids(piece.objects().begin(), piece.objects().end());
  const ObjectId root = ids.at(0);
  if (SharedNote known = find(root)) co_return known;
  const std::vector<Bytes> parts = co_await on_disk_(std::move(ids));
  cold::Note note = cold::unpack_note(parts);
  if (note.holds().empty()) fail(Cause::kDamaged, "a note of packs has no hold");
  const MarkId mark(note.holds(0).mark().id());
  co_return std::make_shared<OpenNote>(OpenNote{root, mark, std::move(note)});
}

os::Task<SharedNote> Notes::open(format::Piece piece) {
  const SharedNote opened = co_await peek(std::move(piece));
  if (SharedNote known = find(opened->root)) co_return known;
  open_.push_front(opened);
  for (int pack = 0; pack < opened->note.packs_size(); ++pack) {
    for (const Bytes& id : opened->note.packs(pack).objects())
      places_.emplace(ObjectId(id), Place{opened, pack});
  }
  while (open_.size() > 1 && (open_.size() > kMostNotes || places_.size() > kMostObjects))
    close(std::prev(open_.end()));
  co_return opened;
}

void Notes::close(std::list<SharedNote>::iterator open) {
  for (const cold::PackEntry& pack : (*open)->note.packs()) {
    for (const Bytes& id : pack.objects()) {
      for (auto [place, end] = places_.equal_range(ObjectId(id)); place != end;)
        place = place->second.in == *open ? places_.erase(place) : std::next(place);
    }
  }
  open_.erase(open);
}

void Notes::close(const MarkId& mark) {
  for (auto next = open_.begin(); next != open_.end();) {
    if (const auto open = next++; (*open)->mark == mark) close(open);
  }
}

std::vector<Notes::Place> Notes::places_of(const ObjectId& id) const {
  const auto name_of = [](const Place& place) { return place.in->note.packs(place.pack).name(); };
  const auto store_of = [](const Place& place) { return place.in->note.store(); };
  std::vector<Place> found;
  for (auto [each, end] = places_.equal_range(id); each != end; ++each) {
    const Place& place = each->second;
    if (std::ranges::count(found, name_of(place), name_of) == 0 &&
        std::cmp_less(std::ranges::count(found, store_of(place), store_of), kMostPlaces / 2))
      found.push_back(place);
    if (found.size() == kMostPlaces) break;
  }
  return found;
}

}  // namespace tickrec::recorder
