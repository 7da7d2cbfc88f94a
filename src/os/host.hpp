#pragma once

#include <cstdint>
#include <limits>
#include <memory>

#include "os/disk.hpp"
#include "os/loop.hpp"
#include "os/network.hpp"

namespace tickrec::os {

class Budget;
class Detector;
struct Timings;

// Unpredictable on a real host, and seeded in a simulation. It suits <random> and std::shuffle.
class Random {
 public:
  using result_type = uint64_t;

  virtual ~Random() = default;
  virtual uint64_t operator()() = 0;
  static constexpr uint64_t min() { return 0; }
  static constexpr uint64_t max() { return std::numeric_limits<uint64_t>::max(); }

  uint64_t below(uint64_t limit) { return (*this)() % limit; }
  Duration up_to(Duration limit) { return Duration(below(limit.count() + 1)); }
  Bytes bytes(size_t size) {
    Bytes drawn;
    while (drawn.size() < size) ByteWriter(drawn).fixed((*this)());
    drawn.resize(size);
    return drawn;
  }
  template <typename IdType>
  IdType id() {
    return IdType(bytes(IdType::kSize));
  }
};

// All that a service may touch outside itself: os::RealHost or sim::Process.
class Host {
 public:
  // A process of its own, with a fresh budget and detector. The four must outlive it.
  Host(Loop& loop, Random& random, Network& network, Disk& disk);
  // The same process, with another view of its disk.
  Host(const Host& same, Disk& disk);

  Loop& loop;
  Random& random;
  Network& network;
  Disk& disk;
  Timings& timings;
  Budget& budget;
  Detector& detector;

 private:
  struct Process;
  Host(Loop& loop, Random& random, Network& network, Disk& disk, std::shared_ptr<Process> process);

  std::shared_ptr<Process> process_;
};

}  // namespace tickrec::os
