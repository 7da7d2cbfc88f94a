#include "gateway/query/cold_warnings.hpp"

#include "base/text.hpp"
#include "protocol/cold_copies.hpp"

namespace tickrec::gateway {
namespace {

using protocol::ColdStoreUsage;

// What the recorders that are up say of the stores that have one name.
struct Accounts {
  std::vector<std::pair<const Recorder*, const ColdStoreUsage*>> troubled;
  std::vector<std::pair<const Recorder*, const ColdStoreUsage*>> refused;
  std::map<Bytes, const Recorder*> ids;
  std::set<std::pair<uint32_t, uint64_t>> rules;
  std::set<Bytes> unsound;
};

void warn(protocol::GetStatus::Reply& status, const std::string& name, const Accounts& of,
          const std::vector<const Recorder*>& up) {
  const auto add = [&](const std::string& text) {
    status.add_warnings(fmt::format("the cold store {} {}", printable(name), text));
  };
  if (!of.troubled.empty()) {
    add(fmt::format("counts as no copy at {} of {} recorders; the one at {} says: {}",
                    of.troubled.size(), up.size(), of.troubled[0].first->info.address(),
                    of.troubled[0].second->trouble()));
  } else if (!of.refused.empty()) {
    add(fmt::format("takes no new marks, which stay on the recorders; the one at {} says: {}",
                    of.refused[0].first->info.address(), of.refused[0].second->refusal()));
  }
  if (!of.unsound.empty()) {
    add(
        fmt::format("has packs that cannot be read, and are not yet written again; marks: {}, such "
                    "as {}",
                    of.unsound.size(), to_hex(*of.unsound.begin())));
  }
  if (of.ids.size() > 1) {
    add(fmt::format(
        "is not the same store for the recorders at {} and {}; a folder must be one "
        "that all machines share",
        of.ids.begin()->second->info.address(), of.ids.rbegin()->second->info.address()));
    return;
  }
  if (of.rules.size() > 1)
    add("has other copies or another cold_after on some recorders; give them the same settings");
  const auto lacks_it = [&](const Recorder* recorder) {
    return std::ranges::none_of(recorder->usage.cold_stores(), [&](const ColdStoreUsage& store) {
      return store.name() == name || of.ids.contains(store.id());
    });
  };
  if (const auto without = std::ranges::find_if(up, lacks_it); without != up.end()) {
    add(fmt::format("is not in the settings of the recorder at {}, whose marks therefore stay hot",
                    (*without)->info.address()));
  }
}

}  // namespace

void warn_of_cold_stores(protocol::GetStatus::Reply& status, const Fleet& fleet) {
  std::map<std::string, Accounts> by_name;
  std::vector<const Recorder*> up;
  for (const auto& [id, recorder] : fleet.all()) {
    if (!recorder.up()) continue;
    up.push_back(&recorder);
    for (const ColdStoreUsage& store : recorder.usage.cold_stores()) {
      Accounts& accounts = by_name[store.name()];
      if (!store.trouble().empty()) accounts.troubled.emplace_back(&recorder, &store);
      if (!store.refusal().empty()) accounts.refused.emplace_back(&recorder, &store);
      if (!store.id().empty()) accounts.ids.emplace(store.id(), &recorder);
      accounts.rules.emplace(store.copies(), store.after_ms());
      accounts.unsound.insert(store.unsound_marks().begin(), store.unsound_marks().end());
    }
  }
  for (const auto& [name, accounts] : by_name) warn(status, name, accounts, up);
}

}  // namespace tickrec::gateway
