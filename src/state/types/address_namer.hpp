#pragma once

#include <memory>
#include <string>
#include <vector>

#include "state/types/world_view.hpp"

namespace tickrec::types {

struct Place {
  // Such as "enemies[412].health", "g_cache+8" or "lua -> ... -> (96 bytes)+40".
  std::string name;
};

// Memory that a pointer or a container leads to, whether or not its type is known.
struct Held {
  uint64_t address = 0, size = 0;
  uint64_t holder = 0;         // The address of that pointer or container.
  bool is_pointed_to = false;  // The holder is one word, which has an address in it.
};

// Names any address in a world or its library. Valid until the game next runs.
class AddressNamer {
 public:
  explicit AddressNamer(const WorldView& world);
  ~AddressNamer();

  Place locate(uint64_t address) const;
  // The value without parts that holds the byte, if its type is known.
  const Type* type_at(uint64_t address) const;
  // Whether a value that is more than bytes holds it, so that some path leads there.
  bool is_typed(uint64_t address) const;
  // Whether a value of that size is a container's element, or a part of something larger.
  bool is_embedded(uint64_t address, uint64_t size) const;
  // What a pointer to `address` means: the value of type `target` if that is given, else the
  // largest that starts there.
  std::string name_of_target(uint64_t address, const Type* target) const;
  // Whether the pointer at that address is the one by which its target is named.
  bool is_first_route(uint64_t pointer_address) const;
  // Whether it leads to the start of an object that only plain pointers hold, so that it has as
  // much claim to that as the first route has.
  bool is_equal_route(uint64_t pointer_address) const;
  // Whether a struct's field of that type is known to start there.
  bool is_a_member(uint64_t address, const Type& type) const;
  // All of it but Lua's, each part after the one that has its holder.
  std::vector<Held> all_held() const;

 private:
  class Index;
  std::unique_ptr<Index> index_;
};

}  // namespace tickrec::types
