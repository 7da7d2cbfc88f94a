#pragma once

#include <boost/intrusive/list.hpp>
#include <cstddef>

namespace tickrec::rerun {

// A Lua state's allocator. It has a limit, and frees what is left of a state that was abandoned.
class LuaMemory {
 public:
  explicit LuaMemory(size_t limit_bytes) : free_bytes_(limit_bytes) {}
  LuaMemory(const LuaMemory&) = delete;
  ~LuaMemory();

  // As a lua_Alloc.
  void* resize(void* block, size_t old_size, size_t size);

 private:
  struct alignas(std::max_align_t) Header : boost::intrusive::list_base_hook<> {};

  size_t free_bytes_;
  boost::intrusive::list<Header> blocks_;
};

}  // namespace tickrec::rerun
