#include "rerun/backup/layout.hpp"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>

#include "base/files.hpp"
#include "base/json.hpp"

namespace tickrec::rerun {
namespace {

using protocol::RecorderStatus;

// A recorder's zone and its machine, each as the place of their first recorder, and its share.
using Shape = std::vector<std::tuple<size_t, size_t, uint64_t>>;

struct Stored {
  Shape recorders;
  std::map<std::string, std::vector<size_t>> marks;  // Places among those, by the mark's id in hex.
  bool operator==(const Stored&) const = default;
};

std::filesystem::path file_in(const BackupFolder& folder) { return folder.path() / "layout.json"; }

// Empty if it is absent or damaged.
Stored read(const BackupFolder& folder) try {
  const Json json = Json::parse(read_file(file_in(folder)));
  return {json.at("recorders"), json.at("marks")};
} catch (const std::exception&) {
  return {};
}

// In an order that pairs like with like in two clusters of one shape.
std::vector<RecorderStatus> members_in(const protocol::GetStatus::Reply& status) {
  std::vector<RecorderStatus> members;
  std::ranges::copy_if(
      status.recorders(), std::back_inserter(members),
      [](const RecorderStatus& each) { return !each.fenced() && !each.draining(); });
  std::ranges::sort(members, {}, [](const RecorderStatus& each) {
    return std::tuple(each.recorder().zone(), each.recorder().machine(), each.recorder().address());
  });
  // A disk that has been replaced is listed beside its successor.
  std::set<os::Address> answering;
  for (const RecorderStatus& each : members) {
    if (each.up()) answering.insert(each.recorder().address());
  }
  std::erase_if(members, [&](const RecorderStatus& each) {
    return !each.up() && answering.contains(each.recorder().address());
  });
  return members;
}

// Empty unless all are up.
Shape shape_of(const std::vector<RecorderStatus>& members) {
  Shape shape;
  std::map<std::string, size_t> zones, machines;
  for (const RecorderStatus& each : members) {
    if (!each.up()) return {};
    shape.emplace_back(zones.try_emplace(each.recorder().zone(), shape.size()).first->second,
                       machines.try_emplace(each.recorder().machine(), shape.size()).first->second,
                       each.usage().share_bytes());
  }
  return shape;
}

// A layout that fits only in part takes more room than none, as what spills stores its map again.
bool fits(const Shape& old, const Shape& now) {
  constexpr uint64_t kLeastPercent = 98;  // Disks of one size differ a little.
  return std::ranges::equal(old, now, [](const auto& was, const auto& is) {
    return get<0>(was) == get<0>(is) && get<1>(was) == get<1>(is) &&
           100 * get<2>(is) >= kLeastPercent * get<2>(was);
  });
}

}  // namespace

void back_up_layout(const Cluster& cluster, const BackupFolder& folder,
                    const google::protobuf::RepeatedPtrField<protocol::MarkSummary>& marks) try {
  const auto status = cluster.real.run(cluster.gateways.call(protocol::GetStatus()));
  const std::vector<RecorderStatus> members = members_in(status);
  const Shape shape = shape_of(members);
  if (shape.empty()) return;
  std::map<os::Address, size_t> places;
  for (const RecorderStatus& each : members)
    places.emplace(each.recorder().address(), places.size());
  const Stored before = read(folder);
  Stored now{shape};
  if (fits(before.recorders, shape)) now.marks = before.marks;
  for (const protocol::MarkSummary& mark : marks) {
    std::vector<size_t> holders;
    for (const protocol::RecorderInfo& holder : mark.holders()) {
      const auto place = places.find(holder.address());
      if (place != places.end() && holders.size() < status.copies())
        holders.push_back(place->second);
    }
    std::ranges::sort(holders);
    if (holders.size() == status.copies()) now.marks[to_hex(mark.mark().id())] = holders;
  }
  std::set<std::string> kept;
  for (const MarkId& mark : folder.marks()) kept.insert(mark.hex());
  std::erase_if(now.marks, [&](const auto& entry) { return !kept.contains(entry.first); });
  if (now.marks.empty() || now == before) return;
  folder.write(file_in(folder), Json{{"recorders", now.recorders}, {"marks", now.marks}}.dump());
} catch (const Error& error) {
  if (error.cause() != Cause::kDiskFull && error.cause() != Cause::kUnavailable) throw;
}

Layout layout_to_restore(const Cluster& cluster, const BackupFolder& folder) {
  Layout layout;
  const Stored stored = read(folder);
  if (stored.marks.empty()) return layout;
  const auto members = members_in(cluster.real.run(cluster.gateways.call(protocol::GetStatus())));
  if (!fits(stored.recorders, shape_of(members))) return layout;
  for (const MarkId& mark : folder.marks()) {
    const auto places = stored.marks.find(mark.hex());
    if (places == stored.marks.end()) continue;
    for (const size_t place : places->second) {
      if (place < members.size()) layout[mark].push_back(members[place].recorder());
    }
  }
  return layout;
}

}  // namespace tickrec::rerun
