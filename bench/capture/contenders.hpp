#pragma once

#include <memory>
#include <span>
#include <string_view>
#include <vector>

namespace tickrec::bench {

// One way to hash a world after every step and to keep checkpoints of it. None compresses or sends
// them, since that costs all of them alike.
class Contender {
 public:
  virtual ~Contender() = default;

  virtual std::span<char> world() = 0;
  // Comes once the world is filled, and after the control run.
  virtual void start() = 0;

  // Returns false if the step before went unhashed.
  virtual bool before_step() { return true; }
  // Only one contender looks at `written_pages`.
  virtual void after_step(std::span<const uint32_t> written_pages) = 0;

  virtual uint64_t checkpoints() = 0;
};

struct Entrant {
  std::string_view name;
  std::string_view method;
  std::unique_ptr<Contender> (*make)(size_t world_bytes);
};
std::span<const Entrant> entrants();

}  // namespace tickrec::bench
