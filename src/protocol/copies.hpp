#pragma once

#include <optional>
#include <set>
#include <vector>

#include "base/ids.hpp"
#include "os/loop.hpp"
#include "protocol/inventory.pb.h"
#include "protocol/spread.hpp"

// Where the copies of a hold are, as far as one server knows. A gateway learns that from
// inventories, and a recorder that hears no gateway by asking the others.
namespace tickrec::protocol {

// Repair leaves a silent recorder this long to come back, and a new hold to reach all its holders.
constexpr std::chrono::seconds kGrace(20);
// After a partition or a pause, recorders come back one by one. The first to return is not asked to
// repair what the others seem to lack until they have had this long to follow.
constexpr std::chrono::seconds kSettle(3);
// Longer than a reboot. Only then does a copy of what a silent recorder had take room from others.
constexpr std::chrono::minutes kLongSilence(5);

// Marks may be moved from shares that are fuller than the first to those emptier than the second.
constexpr unsigned kCrowdedPercent = 90;
constexpr unsigned kRoomyPercent = 80;
constexpr unsigned kWindowsPercent = 95;  // Recorders keep up to the rest for shortcuts.

enum class Presence : uint8_t {
  kUp,      // It answers, has said what it holds, and its disk works.
  kSilent,  // It does not, but may well come back.
  kGone,    // Its grace is over, and its copies are being replaced.
};

// What repair needs to know of a recorder.
struct RecorderCondition {
  RecorderId id;
  RecorderInfo info;
  Usage usage;
  Presence presence = Presence::kSilent;
  bool failing = false;  // It answers, but says that its disk fails. It is not up.
  bool draining = false;
  os::Time started;  // Its process, by this server's clock. Late news makes it too late.
  os::Time up_since;

  bool up() const { return presence == Presence::kUp; }
  bool usable() const { return up() && !draining && usage.trouble().empty(); }
  // From 0, and past 1 if repair has exceeded the share.
  double share_used() const {
    if (usage.share_bytes() == 0) return 1;
    return static_cast<double>(usage.held_bytes()) / static_cast<double>(usage.share_bytes());
  }
  bool nearly_full() const { return 100 * share_used() > kCrowdedPercent; }
  // Or it has no room for another mark like the largest that it has lately been asked for.
  bool crowded() const {
    return nearly_full() || 100 * (usage.held_bytes() + usage.largest_window_bytes()) >
                                kWindowsPercent * usage.share_bytes();
  }
  bool roomy() const { return 100 * share_used() < kRoomyPercent; }
  // Without thinning its bin, which may have nothing to give. An older recorder does not say.
  bool has_room_for(uint64_t bytes) const {
    return !usage.has_room_for_bin_bytes() || usage.room_for_bin_bytes() >= bytes;
  }
};

// What rule 8 asks of copies, given the zones that can be reached now.
struct Goal {
  size_t machines;
  size_t zones;

  Goal in_any_zones() const { return {machines, 0}; }
  // Enough to outlast the loss of one.
  Goal in_two_zones() const { return {machines, std::min<size_t>(zones, 2)}; }
  bool met_by(const Spread& spread) const {
    return spread.machines() >= machines && spread.zones() >= zones;
  }
  // Whether one more copy, on `recorder`, is a step towards it.
  bool helped_by(const RecorderInfo& recorder, const Spread& spread) const {
    return !spread.has_machine(recorder) && (spread.zones() >= zones || !spread.has_zone(recorder));
  }
};

// One recorder's copy of a hold. `Recorder` is RecorderCondition, or derives from it.
template <typename Recorder>
struct Copy {
  enum class Condition : uint8_t {
    kWhole,
    kLeaving,
    kDamaged,
    kPacked,      // It has only a note, by which it serves the hold from a cold store.
    kPackedAway,  // The same, but it cannot just now.
  };

  Recorder* recorder;
  uint32_t listing = 0;  // On a gateway: the recorder's listing that last named it.
  Condition condition = Condition::kWhole;
  os::Time made_by = os::Time::min();     // On a gateway: as its newest report says, if that does.
  os::Time made_after = os::Time::min();  // The other bound.
  bool has_bad_packs = false;             // Of a note.

  bool is_hot() const { return condition < Condition::kPacked; }
  bool whole() const { return condition == Condition::kWhole; }
  // Perhaps: a failing disk is worth a try.
  bool readable() const {
    return (recorder->up() || recorder->failing) && condition != Condition::kDamaged &&
           condition != Condition::kPackedAway;
  }
  bool counts() const { return recorder->up() && whole(); }
  bool stays() const { return whole() && !recorder->draining; }
  bool stands() const { return recorder->up() && stays(); }
  bool may_stand() const { return stays() && recorder->presence != Presence::kGone; }
};

// A hold's packs in one cold store, by one note. cold_copies.hpp says what they count as.
template <typename Recorder>
struct PackedCopy {
  Bytes store;
  std::string name;
  std::optional<HoldId> note;        // Nothing, if no hot copy is to be dropped for it.
  std::vector<std::string> places;   // The machines that it counts as, each in a zone of its own.
  std::vector<Copy<Recorder>> keys;  // The note's copies on recorders that reach the store.

  void add_to(Spread& spread) const {
    for (const std::string& place : places) spread.add(place, place);
  }
};

// All the copies of a hold.
template <typename Recorder>
struct Replicated {
  os::Time first_seen;
  os::Time last_copied;
  std::optional<os::Time> made;  // Its maker last got a copy held no later, if that is known.
  bool lost_a_copy = false;      // For certain: its recorder came back without it, or was replaced.
  bool from_listing = false;     // It was there before this server heard its recorder.
  std::vector<Copy<Recorder>> copies;  // In order of recorder id.
  std::vector<PackedCopy<Recorder>> packed;

  const Copy<Recorder>* copy_on(const Recorder& recorder) const {
    const auto at = std::ranges::find(copies, &recorder, &Copy<Recorder>::recorder);
    return at == copies.end() ? nullptr : &*at;
  }
  void put(const Copy<Recorder>& copy, os::Time now) {
    const auto at = std::ranges::lower_bound(copies, copy.recorder->id, {},
                                             [](const auto& other) { return other.recorder->id; });
    if (at != copies.end() && at->recorder == copy.recorder) {
      *at = copy;
    } else {
      copies.insert(at, copy);
      last_copied = now;
    }
  }
  // All that is cold would not fit the shares. So copies that only make up for a cold store stop at
  // kRoomyPercent, and leave F8 its room.
  bool has_failed_packs() const {
    std::set<BytesView> counting;
    for (const PackedCopy<Recorder>& in_store : packed) {
      if (!in_store.places.empty()) counting.insert(in_store.store);
    }
    // A store that has been emptied, or has left the settings, leaves notes that never count again.
    const auto has_another = [&](const Copy<Recorder>& copy) {
      return std::cmp_greater(copy.recorder->usage.cold_stores_size(), counting.size());
    };
    const auto has_failed = [](const PackedCopy<Recorder>& one) { return one.places.empty(); };
    return std::ranges::any_of(packed, has_failed) && std::ranges::any_of(copies, has_another) &&
           standing().machines() > 0;
  }
  // Of the copies that count now.
  Spread spread() const { return spread_where(&Copy<Recorder>::counts); }
  // Of those that will go on counting.
  Spread standing() const { return spread_where(&Copy<Recorder>::stands); }
  // The same, if the recorders that are in their grace come back.
  Spread hoped_for() const { return spread_where(&Copy<Recorder>::may_stand); }

 private:
  Spread spread_where(bool (Copy<Recorder>::*test)() const) const {
    Spread spread;
    for (const Copy<Recorder>& copy : copies) {
      if ((copy.*test)()) spread.add(copy.recorder->info);
    }
    for (const PackedCopy<Recorder>& in_store : packed) {
      if (std::ranges::any_of(in_store.keys, test)) in_store.add_to(spread);
    }
    return spread;
  }
};

}  // namespace tickrec::protocol
