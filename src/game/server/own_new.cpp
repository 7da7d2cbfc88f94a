// What `new` and `delete` call in this archive: see keep_apart.
#include <cstdlib>
#include <new>

extern "C" {

void* tickrec_new(size_t size) {
  if (void* const memory = std::malloc(size)) return memory;
  throw std::bad_alloc();
}

void tickrec_delete(void* memory) { std::free(memory); }
void tickrec_delete_sized(void* memory, size_t /*size*/) { std::free(memory); }

}  // extern "C"
