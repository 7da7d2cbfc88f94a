#include "rerun/checks/lua_memory.hpp"

#include <algorithm>
#include <cstdlib>
#include <cstring>
#include <new>

#include "rerun/process/watchdog.hpp"

namespace tickrec::rerun {

LuaMemory::~LuaMemory() {
  blocks_.clear_and_dispose([](Header* header) { std::free(header); });
}

void* LuaMemory::resize(void* block, size_t old_size, size_t size) {
  const Abandonable no(false);
  if (block == nullptr) old_size = 0;
  if (size > free_bytes_ + old_size) return nullptr;
  Header* resized = nullptr;
  if (size > 0) {
    void* const memory = std::malloc(sizeof(Header) + size);
    if (memory == nullptr) return nullptr;
    resized = new (memory) Header;
    blocks_.push_back(*resized);
    void* const payload = resized + 1;
    if (block != nullptr) std::memcpy(payload, block, std::min(old_size, size));
  }
  if (block != nullptr) {
    Header* const old = static_cast<Header*>(block) - 1;
    blocks_.erase(blocks_.iterator_to(*old));
    std::free(old);
  }
  free_bytes_ = free_bytes_ + old_size - size;
  return resized == nullptr ? nullptr : resized + 1;
}

}  // namespace tickrec::rerun
