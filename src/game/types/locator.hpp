#pragma once

#include <memory>
#include <string>

#include "game/types/world_view.hpp"

namespace tickrec::types {

struct Place {
  // Such as "enemies[412].health", "global g_cache+8" or "lua -> (96 bytes)+40".
  std::string name;
  const Type* type = nullptr;  // The described value without parts that holds the byte, if any.
  uint64_t address = 0;        // Where that value starts.
};

// Names any address in a world or its library. Valid until the game next runs.
class Locator {
 public:
  explicit Locator(const WorldView& world);
  ~Locator();

  Place locate(uint64_t address) const;
  // Only Place::type, which is far quicker to find than a name.
  const Type* type_at(uint64_t address) const;
  // The path of the described value that a pointer to `address` means: the one of type `target` if
  // that is given, else the largest that starts there.
  std::optional<std::string> path_of_target(uint64_t address, const Type* target) const;

 private:
  class Index;
  std::unique_ptr<Index> index_;
};

}  // namespace tickrec::types
