#include "gateway/address_check.hpp"

#include "base/text.hpp"
#include "gateway/index/timing.hpp"

namespace tickrec::gateway {
namespace {

// For as long as it has been up. By then a recorder has tried a link that was silent again.
constexpr auto kLastingComplaint = 10s;
constexpr size_t kMostNamed = 5;

std::string count_and_name(std::vector<std::string> names) {
  const size_t count = names.size();
  if (count > kMostNamed) {
    names.resize(kMostNamed);
    names.emplace_back("and more");
  }
  return fmt::format("{} ({})", count, fmt::join(names, ", "));
}

void warn_of(std::string_view servers, std::vector<std::string> addresses,
             protocol::GetStatus::Reply& status) {
  if (addresses.empty()) return;
  status.add_warnings(
      fmt::format("{} that report, but cannot be called at the address that they give: {}; check "
                  "their settings 'listen' and 'advertise', and the firewall",
                  servers, count_and_name(std::move(addresses))));
}

using UnreachedBy = std::map<os::Address, std::vector<os::Address>>;

// One that cannot be called, and cannot call several others, is itself cut off (rule 40). Its word
// then counts against nobody, so those that complain of most are judged first.
std::set<os::Address> to_blame(const UnreachedBy& unreached_by) {
  std::map<os::Address, size_t> accusers;
  std::multimap<size_t, os::Address, std::greater<>> by_complaints;
  for (const auto& [from, unreached] : unreached_by) {
    for (const os::Address& address : unreached) ++accusers[address];
    by_complaints.emplace(unreached.size(), from);
  }
  std::set<os::Address> blamed;
  for (const auto& [complaints, from] : by_complaints) {
    if (complaints <= 1 || accusers[from] == 0) continue;
    blamed.insert(from);
    for (const os::Address& address : unreached_by.at(from)) --accusers[address];
  }
  for (const auto& [address, count] : accusers) {
    if (count > 0) blamed.insert(address);
  }
  return blamed;
}

}  // namespace

void AddressCheck::hear(const Recorder& from, const protocol::Inventory& inventory) {
  lossy_links_.erase(from.id);
  if (!inventory.loses_large_packets_to().empty()) {
    std::erase_if(lossy_links_,
                  [this](const auto& any) { return fleet_.find(any.first) == nullptr; });
    lossy_links_[from.id] = inventory.loses_large_packets_to();
  }
  auto earlier = complaints_.extract(from.id);
  if (inventory.unreached().empty() || !from.up()) return;
  std::erase_if(complaints_, [this](const auto& any) { return fleet_.find(any.first) == nullptr; });
  for (const os::Address& address : inventory.unreached()) {
    const bool is_old = earlier && earlier.mapped().contains(address);
    complaints_[from.id][address] = {is_old ? earlier.mapped()[address].first : clock_.now(),
                                     clock_.now()};
  }
}

void AddressCheck::warn(protocol::GetStatus::Reply& status) const {
  std::map<std::string_view, const Recorder*> up;
  std::set<std::string> recorders;
  for (const auto& [id, recorder] : fleet_.all()) {
    if (!recorder.up()) continue;
    // Of two that give one address, only one can answer there.
    const auto [other, is_first] = up.try_emplace(recorder.info.address(), &recorder);
    if (!is_first && std::min(recorder.last_heard, other->second->last_heard) >
                         std::max(recorder.up_since, other->second->up_since) + kSilence)
      recorders.insert(printable(recorder.info.address()));
  }
  UnreachedBy unreached_by;
  for (const auto& [id, by_address] : complaints_) {
    const Recorder* from = fleet_.find(id);
    if (from == nullptr || !from->up()) continue;
    for (const auto& [address, complaint] : by_address) {
      const auto target = up.find(address);
      if (target == up.end()) continue;
      const Recorder& recorder = *target->second;
      const os::Time since = std::max({complaint.first, recorder.up_since, recorder.started});
      if (std::min(complaint.last, recorder.last_heard) < since + kLastingComplaint) continue;
      unreached_by[from->info.address()].push_back(address);
    }
  }
  for (const os::Address& address : to_blame(unreached_by)) recorders.insert(printable(address));
  warn_of("recorders", {recorders.begin(), recorders.end()}, status);
  std::vector<std::string> workers;
  for (const os::Address& address : workers_.uncallable()) workers.push_back(printable(address));
  warn_of("workers", std::move(workers), status);
  warn_of_lossy_links(status);
}

// Either end may be at fault, or a router between them, so it names the link.
void AddressCheck::warn_of_lossy_links(protocol::GetStatus::Reply& status) const {
  std::vector<std::string> links;
  for (const auto& [id, to] : lossy_links_) {
    const Recorder* from = fleet_.find(id);
    if (from != nullptr && from->up())
      links.push_back(printable(from->info.address()) + " to " + printable(to));
  }
  if (links.empty()) return;
  std::ranges::sort(links);
  status.add_warnings(fmt::format(
      "links between recorders that pass small packets and lose large ones: {}; no recording gets "
      "across those, so check the MTU of each machine and switch on the way",
      count_and_name(std::move(links))));
}

}  // namespace tickrec::gateway
