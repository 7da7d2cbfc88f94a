#pragma once

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <string_view>
#include <vector>

#include "protocol/recorder.pb.h"

namespace tickrec::protocol {

// The machines and zones that some copies cover (rule 8). It borrows the names that it is given.
class Spread {
 public:
  Spread() = default;
  explicit Spread(const std::vector<RecorderInfo>& recorders) {
    for (const RecorderInfo& recorder : recorders) add(recorder);
  }

  void add(std::string_view machine, std::string_view zone) {
    if (has_machine(machine)) return;
    machines_.push_back(machine);
    if (!has_zone(zone)) zones_.push_back(zone);
  }
  bool has_machine(std::string_view name) const {
    return has(machines_, name) || has(aliases_, name);
  }
  // True of no name: a recorder that names no zone may be in any, so a copy there adds none.
  bool has_zone(std::string_view name) const { return name.empty() || has(zones_, name); }

  // Recorders that have a machine's name or a kernel in common are on one machine.
  void add(const RecorderInfo& recorder) {
    if (!has_machine(recorder)) add(recorder.machine(), recorder.zone());
    if (recorder.kernel().empty()) return;
    for (const std::string_view name :
         {std::string_view(recorder.machine()), std::string_view(recorder.kernel())}) {
      if (!has_machine(name)) aliases_.push_back(name);
    }
  }
  bool has_machine(const RecorderInfo& recorder) const {
    return has_machine(recorder.machine()) ||
           (!recorder.kernel().empty() && has_machine(recorder.kernel()));
  }
  bool has_zone(const RecorderInfo& recorder) const { return has_zone(recorder.zone()); }

  size_t machines() const { return machines_.size(); }
  size_t zones() const { return zones_.size(); }

 private:
  // Too short to be worth a set: three copies, and as many again during a repair.
  using Names = boost::container::small_vector<std::string_view, 6>;
  static bool has(const Names& names, std::string_view name) {
    return std::ranges::find(names, name) != names.end();
  }

  Names machines_;
  Names aliases_;  // Of those machines.
  Names zones_;
};

}  // namespace tickrec::protocol
