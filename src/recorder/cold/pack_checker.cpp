#include "recorder/cold/pack_checker.hpp"

#include "base/log.hpp"
#include "protocol/copies.hpp"
#include "protocol/fetcher.hpp"
#include "protocol/rpc.hpp"

namespace tickrec::recorder {
namespace {

using namespace std::chrono_literals;
using Objects = cold::PackStore::Objects;

constexpr size_t kChecksAtOnce = 4;
constexpr size_t kPacksAtOnce = 4;  // Of each.
constexpr size_t kMostChecks = 256;
// Each report names them. With more, the whole store is in trouble until they are all sound again.
constexpr size_t kMostUnsound = 64;
constexpr os::Duration kConfirmTime = 2s;
// Long enough for the orders that drop one mark's hot copies, and for marks that share packs.
constexpr os::Duration kFreshFor = 30s;
constexpr os::Duration kPeerTimeout = 3s;

constexpr os::Duration kScrubTimePerByte = 250ns;
constexpr size_t kPacksAfterDamage = 256;  // Each further damage renews it.
constexpr int kHasteAfterDamage = 10;
constexpr os::Duration kScrubTimePerMark = 20ms;

}  // namespace

PackChecker::PackChecker(os::Host& host, ColdStores& stores, Notes& notes,
                         const ColdSurroundings& surroundings, protocol::ObjectSource anywhere,
                         const ColdOptions& options)
    : host_(host),
      stores_(stores),
      notes_(notes),
      surroundings_(surroundings),
      anywhere_(std::move(anywhere)),
      options_(options),
      alarmed_(host.loop),
      changed_(host.loop),
      tasks_(host.loop) {
  if (stores.empty()) return;
  tasks_.spawn(run());
  tasks_.spawn(scrub());
}

void PackChecker::ask_for(const SharedNote& open) {
  if (checks_.size() >= kMostChecks || find(stores_, open->note.store()) == nullptr) return;
  checks_.try_emplace(open->root, open, host_.loop.now());
  changed_.notify();
}

void PackChecker::suspect(const SharedNote& open) {
  sound_at_.erase(open->root);
  for (const cold::PackEntry& pack : open->note.packs()) read_at_.erase(pack.name());
  ask_for(open);
}

void PackChecker::forget(const MarkId& mark) {
  std::erase_if(checks_, [&](const auto& entry) { return entry.second.open->mark == mark; });
  report();
}

os::Task<> PackChecker::confirm(SharedNote open) {
  const os::Time began = host_.loop.now();
  const auto is_sound = [&] {
    const auto found = sound_at_.find(open->root);
    return found != sound_at_.end() && found->second > began - kFreshFor;
  };
  if (!is_sound()) ask_for(open);
  while (!is_sound()) {
    if (host_.loop.now() >= began + kConfirmTime)
      fail(Cause::kUnavailable, "the packs of mark {} have yet to be read back", open->mark);
    co_await changed_.wait_until(began + kConfirmTime);
  }
}

os::Task<> PackChecker::run() {
  for (;;) {
    os::Time next = os::kNever;
    for (auto& [root, check] : checks_) {
      if (running_ == kChecksAtOnce) break;
      if (check.due <= host_.loop.now()) {
        check.due = os::kNever;
        ++running_;
        tasks_.spawn(see_through(check.open));
      }
      next = std::min(next, check.due);
    }
    co_await changed_.wait_until(next);
  }
}

os::Task<> PackChecker::see_through(SharedNote open) {
  const os::Time began = host_.loop.now();
  const os::Outcome<> done = co_await os::attempt(check(open));
  const os::Time now = host_.loop.now();
  const auto is_stale = [&](const auto& entry) { return entry.second <= now - kFreshFor; };
  std::erase_if(sound_at_, is_stale);
  std::erase_if(read_at_, is_stale);
  if (const auto found = checks_.find(open->root); found != checks_.end() && done) {
    checks_.erase(found);
  } else if (found != checks_.end()) {
    Check& check = found->second;
    check.failing_since = std::min(check.failing_since, began);
    check.due = now + check.backoff.next(host_.random);
    log::warning("a mark's packs are not sound", "mark", open->mark, "why", done.error().what());
  }
  --running_;
  report();
  changed_.notify();
}

os::Task<bool> PackChecker::is_still_held(SharedNote open) {
  const protocol::ListHolds::Reply here = co_await surroundings_.holds_of(open->mark);
  co_return std::ranges::any_of(here.holds(), [&](const format::Hold& hold) {
    return hold.has_packing() && hold.pieces(0).objects(0) == open->root.view();
  });
}

os::Task<> PackChecker::check(SharedNote open) {
  const bool is_held = co_await is_still_held(open);
  ColdStore* const store = find(stores_, open->note.store());
  if (!is_held || store == nullptr) co_return;
  os::Group<int> checking(host_.loop);
  for (int pack = 0; pack < open->note.packs_size() || checking.pending() > 0;) {
    if (pack < open->note.packs_size() && checking.pending() < kPacksAtOnce) {
      checking.add(pack, check_pack(*store, open, pack));
      ++pack;
      continue;
    }
    auto checked = co_await checking.next();
    if (!checked.value().outcome) store->doubt();
    *checked.value().outcome;
  }
  sound_at_[open->root] = host_.loop.now();
}

os::Task<> PackChecker::check_pack(ColdStore& store, SharedNote open, int pack) {
  const cold::PackEntry& entry = open->note.packs(pack);
  const auto read_at = read_at_.find(entry.name());
  if (read_at != read_at_.end() && read_at->second > host_.loop.now() - kFreshFor) co_return;
  cold::PackStore packs = store.packs(open->note.folder());
  const os::Outcome<Objects> read = co_await os::attempt(packs.read(entry));
  if (!read) {
    if (read.error().cause() != Cause::kDamaged) throw Error(read.error());
    const auto found = checks_.find(open->root);
    const bool is_news = found != checks_.end() && !std::exchange(found->second.is_damaged, true);
    report();
    if (is_news) co_await raise_alarm(open);
    Objects objects = co_await gather(open->mark, cold::ids_of(entry));
    const bool is_held = co_await is_still_held(open);  // A purge may be why it is missing.
    if (!is_held) throw Error(read.error());
    co_await packs.mend(cold::claimant_of(open->note), entry, std::move(objects));
    ++mended_packs_;
    log::warning("wrote a pack again", "mark", open->mark, "why", read.error().what());
  }
  read_at_[entry.name()] = host_.loop.now();
}

// Damage is rarely single, so the mark's other notes are checked too, and the scrub hurries.
os::Task<> PackChecker::raise_alarm(SharedNote open) {
  wary_for_ = kPacksAfterDamage;
  alarmed_.notify();
  const Pager::Use use = co_await surroundings_.use(open->mark);
  const protocol::ListHolds::Reply here = co_await surroundings_.holds_of(open->mark);
  for (const format::Hold& hold : here.holds()) {
    if (!hold.has_packing()) continue;
    os::Outcome<SharedNote> other = co_await os::attempt(notes_.peek(hold.pieces(0)));
    if (other) ask_for(*other);
  }
}

// Listing a mark opens its notes, and so brings in its other cold store.
os::Task<Objects> PackChecker::gather(MarkId mark, std::vector<ObjectId> ids) {
  const Pager::Use use = co_await surroundings_.use(mark);
  const protocol::ListHolds::Reply here = co_await surroundings_.holds_of(mark);
  for (const format::Hold& hold : here.holds()) {
    if (hold.has_packing()) co_await os::attempt(notes_.open(hold.pieces(0)));
  }
  os::Outcome<std::vector<Bytes>> contents = co_await os::attempt(anywhere_(ids));
  Objects objects;
  for (size_t i = 0; contents && i < ids.size(); ++i)
    objects.emplace_back(std::move((*contents)[i]));
  if (std::ranges::equal(ids, objects, {}, {}, &format::Object::id)) co_return objects;

  std::vector<os::Address> holders = co_await surroundings_.other_holders(mark);
  protocol::ListHolds question;
  question.set_mark(mark.bytes());
  os::Group<bool, protocol::ListHolds::Reply> listings(host_.loop);
  for (const os::Address& holder : holders)
    listings.add(true, protocol::call(host_, holder, question, kPeerTimeout));
  while (listings.pending() > 0) co_await listings.next();
  protocol::Fetcher fetcher(host_, std::move(holders), {}, use.session().bytes());
  co_return co_await fetcher.fetch_all(std::move(ids));
}

// A pack that only fails to be read gets the grace that its store does.
void PackChecker::report() {
  for (ColdStore& store : stores_) {
    std::set<MarkId> unsound;
    for (const auto& [root, check] : checks_) {
      if (check.open->note.store() == store.id() &&
          (check.is_damaged || check.failing_since <= host_.loop.now() - protocol::kGrace))
        unsound.insert(check.open->mark);
    }
    if (unsound.size() > kMostUnsound) overrun_.insert(&store);
    if (unsound.empty()) overrun_.erase(&store);
    store.set_unsound(unsound, overrun_.contains(&store));
  }
}

// It starts anywhere, and counts rounds by the calendar, so that restarts starve no pack.
os::Task<> PackChecker::scrub() {
  co_await alarmed_.wait_for(host_.random.up_to(options_.scrub_period / 60));
  uint64_t round = host_.loop.unix_ms() / (options_.scrub_period / 1ms);
  for (const MarkId first = host_.random.id<MarkId>();; ++round) {
    const os::Time began = host_.loop.now();
    const bool began_wary = wary_for_ > 0;
    for (const auto& [after, last] : {std::pair(first, last_mark_id()), {MarkId(), first}}) {
      for (auto mark = surroundings_.mark_after(after); mark && *mark <= last;
           mark = surroundings_.mark_after(*mark)) {
        while (checks_.size() >= kMostChecks / 2) co_await changed_.wait();
        co_await os::attempt(scrub(*mark, round));
        co_await os::sleep(host_.loop, kScrubTimePerMark);
      }
    }
    if (began_wary) wary_for_ = 0;
    if (wary_for_ == 0) co_await alarmed_.wait_until(began + options_.scrub_period);
  }
}

os::Task<> PackChecker::scrub(MarkId mark, uint64_t round) {
  const Pager::Use use = co_await surroundings_.use(mark);
  const protocol::ListHolds::Reply here = co_await surroundings_.holds_of(mark);
  for (const format::Hold& hold : here.holds()) {
    ColdStore* const store = find(stores_, hold.packing().store());
    if (store == nullptr || !store->is_well()) continue;
    const SharedNote open = co_await notes_.peek(hold.pieces(0));
    cold::PackStore packs = store->packs(open->note.folder());
    for (const cold::PackEntry& pack : open->note.packs()) {
      const auto lot = ByteReader(format::object_id(pack.name()).bytes()).fixed<uint32_t>();
      os::Duration rest = options_.time_per_pack;
      bool is_sound = false;
      const bool is_wary = wary_for_ > 0;
      if (is_wary) --wary_for_;
      if (is_wary || (lot + round) % options_.rounds_to_read_all == 0) {
        os::Outcome<Objects> read = co_await os::attempt(packs.read(pack));
        is_sound = static_cast<bool>(read);
        for (size_t i = 0; read && i < read->size(); ++i)
          rest += kScrubTimePerByte * static_cast<int64_t>((*read)[i].size());
      } else {
        os::Outcome<bool> is_there = co_await os::attempt(packs.has(pack));
        is_sound = is_there && *is_there;
      }
      if (!is_sound) suspect(open);
      co_await os::sleep(host_.loop, is_wary ? rest / kHasteAfterDamage : rest);
      if (!is_sound) break;
    }
  }
}

}  // namespace tickrec::recorder
