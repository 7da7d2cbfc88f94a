#include "recorder/cold/pack_reader.hpp"

namespace tickrec::recorder {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kMostKeptBytes = 96 * limits::kMiB;
constexpr os::Duration kKeptFor = 10s;
constexpr int kPacksAhead = 8;
constexpr size_t kReadsAtOnce = 16;
constexpr size_t kReadsWaiting = 256;
// Before the same object is also sought in another pack.
constexpr os::Duration kPatience = 500ms;

}  // namespace

PackReader::PackReader(os::Loop& loop, ColdStores& stores, const Notes& notes,
                       std::function<void(const SharedNote&)> on_failure)
    : loop_(loop),
      stores_(stores),
      notes_(notes),
      on_failure_(std::move(on_failure)),
      loaded_(loop),
      tasks_(loop) {
  tasks_.spawn(keep_trimmed());
}

os::Task<std::vector<Bytes>> PackReader::fill(std::vector<ObjectId> ids,
                                              std::vector<Bytes> contents) {
  std::map<size_t, std::vector<Notes::Place>> wanted;
  uint64_t bytes = 0;
  for (size_t i = 0; i < ids.size(); ++i) {
    bytes += contents[i].size();
    if (!contents[i].empty()) continue;
    if (auto places = notes_.places_of(ids[i]); !places.empty()) wanted[i] = std::move(places);
  }
  for (Loads own; !wanted.empty();) {
    std::erase_if(wanted, [&](const auto& entry) {
      const format::Object* object = look_for(ids[entry.first], entry.second, own);
      if (object == nullptr) return false;
      limits::check_bytes("what was asked for at once", bytes += object->size(),
                          limits::kMessageBytes - limits::kMiB);
      contents[entry.first] = object->content();
      return true;
    });
    if (!wanted.empty()) co_await loaded_.wait_for(kPatience / 2);
  }
  co_return contents;
}

const format::Object* PackReader::look_for(const ObjectId& id, std::vector<Notes::Place> places,
                                           Loads& own) {
  const auto name_of = [](const Notes::Place& place) -> const std::string& {
    return place.in->note.packs(place.pack).name();
  };
  std::ranges::stable_sort(places, {}, [&](const Notes::Place& place) {
    const ColdStore* store = find(stores_, place.in->note.store());
    const auto load = loads_.find(name_of(place));
    return std::pair(load == loads_.end() || load->second->objects.empty(),
                     store == nullptr || !store->is_well());
  });
  const Error* error = nullptr;
  bool is_awaited = false;
  for (const Notes::Place& place : places) {
    std::shared_ptr<Load>& load = own[name_of(place)];
    if (load == nullptr) {
      load = start(place);
      read_ahead(place);
    }
    if (const auto found = load->objects.find(id); found != load->objects.end())
      return &found->second;
    if (load->error) error = &*load->error;
    is_awaited = is_awaited || (!load->error && load->objects.empty());
    if (!load->error && loop_.now() < load->began + kPatience) break;
  }
  if (is_awaited) return nullptr;
  fail(Cause::kUnavailable, "could not read from the cold store: {}",
       error != nullptr ? error->what() : "a pack lacks its object");
}

std::shared_ptr<PackReader::Load> PackReader::start(const Notes::Place& place) {
  std::shared_ptr<Load>& known = loads_[place.in->note.packs(place.pack).name()];
  if (known == nullptr) {
    known = std::make_shared<Load>(loop_.now());
    ++running_;
    tasks_.spawn(load(place, known));
  }
  known->used = loop_.now();
  return known;
}

void PackReader::read_ahead(Notes::Place place) {
  const int end = std::min(place.pack + 1 + kPacksAhead, place.in->note.packs_size());
  while (++place.pack < end && running_ < kReadsAtOnce) start(place);
}

os::Task<> PackReader::load(Notes::Place place, std::shared_ptr<Load> into) {
  os::Turnstile& reads =
      reads_
          .try_emplace(place.in->note.store(), loop_, "the recorder is too busy with it",
                       kReadsAtOnce, kReadsWaiting)
          .first->second;
  auto objects = co_await os::attempt(reads.pass(read(place)));
  if (objects) {
    for (const format::Object& object : *objects) {
      into->objects.emplace(object.id(), object);
      into->bytes += object.size();
    }
    into->used = loop_.now();
  } else {
    into->error = objects.error();
    loads_.erase(place.in->note.packs(place.pack).name());
    on_failure_(place.in);
  }
  --running_;
  loaded_.notify();
  trim();
}

// A pack proves itself. So if the store has lost its id, or has yet to answer, any is worth a try.
os::Task<cold::PackStore::Objects> PackReader::read(Notes::Place place) {
  const cold::Note& note = place.in->note;
  const ColdStore* const own = find(stores_, note.store());
  os::Outcome<cold::PackStore::Objects> objects =
      Error(Cause::kUnavailable, "this recorder's settings name none");
  for (const ColdStore& store : stores_) {
    if (objects || (own != nullptr && own != &store)) continue;
    cold::PackStore packs = store.packs(note.folder());
    objects = co_await os::attempt(packs.read(note.packs(place.pack)));
  }
  co_return std::move(*objects);
}

void PackReader::trim() {
  std::multimap<os::Time, Loads::iterator, std::greater<>> by_use;
  for (auto each = loads_.begin(); each != loads_.end(); ++each) {
    if (!each->second->objects.empty()) by_use.emplace(each->second->used, each);
  }
  uint64_t bytes = 0;
  for (const auto& [used, each] : by_use) {
    bytes += each->second->bytes;
    if (bytes > kMostKeptBytes || loop_.now() >= used + kKeptFor) loads_.erase(each);
  }
}

os::Task<> PackReader::keep_trimmed() {
  for (;;) {
    if (loads_.empty()) co_await loaded_.wait();
    co_await os::sleep(loop_, kKeptFor);
    trim();
  }
}

}  // namespace tickrec::recorder
