// Sends each function that the game imports through a gate (gates.S), by rewriting the words in
// which the dynamic loader put its address. It works from the library's relocations, so none is
// missed.
#include <dlfcn.h>
#include <link.h>
#include <sys/mman.h>

#include <cerrno>
#include <cstring>
#include <span>

#include "game/runtime/import_traits.hpp"
#include "game/runtime/process.hpp"
#include "game/runtime/static_draws.hpp"
#include "game/runtime/thread_locals.hpp"

namespace tickrec::ingame {

static_assert(GAME_STACK_BOTTOM == kStackTopAddress - kStackBytes);
static_assert((kWorldLimitAddress - GAME_STACK_BOTTOM) >> GAME_SPAN_BITS == 0);
static_assert(WORLD_ADDRESS == kWorldAddress && HEAP_END_OFFSET == offsetof(WorldHeader, heap_end));

extern "C" {
Import tickrec_imports[GATE_COUNT];
Import tickrec_loader{0, FEW_ARGUMENTS | NO_RDX | NO_XMM0 | NO_XMM1};
// In gates.S.
AnswerRequest tickrec_ask_loader;
void tickrec_call_import(int argument, const Import* import);
extern const char tickrec_gates[GATE_COUNT][GATE_BYTES];
int __real__dl_find_object(void* address, dl_find_object* found);
}

namespace {

constexpr uint64_t kImportStackAddress = IMPORT_STACK_TOP - IMPORT_STACK_BYTES;
constexpr uint64_t kThreadLocalsAddress = IMPORT_STACK_TOP;

dl_phdr_info library;
uint64_t mapped_bytes = 0;

template <typename T = char>
T* at(uint64_t address) {
  return reinterpret_cast<T*>(address);
}

std::span<const Elf64_Phdr> segments() { return {library.dlpi_phdr, library.dlpi_phnum}; }

Elf64_Phdr segment(uint32_t type) {
  for (const Elf64_Phdr& header : segments()) {
    if (header.p_type == type) return header;
  }
  return {};
}

// False if the dynamic loader had to move it, which the game's loader then reports.
bool find_this_library() {
  const auto is_this_one = [](dl_phdr_info* candidate, size_t, void*) -> int {
    library = *candidate;
    return library.dlpi_addr == 0 && segment(PT_LOAD).p_vaddr == kLibraryAddress &&
           segment(PT_DYNAMIC).p_vaddr == reinterpret_cast<uint64_t>(_DYNAMIC);
  };
  return dl_iterate_phdr(is_this_one, nullptr) != 0;
}

uint64_t dynamic_entry(int64_t tag) {
  const Elf64_Dyn* entry = _DYNAMIC;
  while (entry->d_tag != DT_NULL && entry->d_tag != tag) ++entry;
  return entry->d_un.d_val;
}

bool map_stack_and_thread_locals() {
  const uint64_t bytes = IMPORT_STACK_BYTES + kSpareSets * spare_set_bytes(segment(PT_TLS));
  if (mmap(at(kImportStackAddress), bytes, PROT_READ | PROT_WRITE,
           MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_FIXED_NOREPLACE, -1,
           0) != at(kImportStackAddress)) {
    return false;
  }
  mapped_bytes = bytes;
  madvise(at(kImportStackAddress), bytes, MADV_NOHUGEPAGE);
  return true;
}

[[gnu::destructor(101)]] void unmap_stack_and_thread_locals() {
  if (mapped_bytes > 0 && !is_in_call()) munmap(at(kImportStackAddress), mapped_bytes);
}

// The dynamic loader has made these pages read-only.
void protect_relocated_pages(int access) {
  const Elf64_Phdr pages = segment(PT_GNU_RELRO);
  const uint64_t begin = pages.p_vaddr / kPageBytes * kPageBytes;
  const uint64_t end = (pages.p_vaddr + pages.p_memsz) / kPageBytes * kPageBytes;
  mprotect(at(begin), end - begin, access);
}

const char* library_of(uint64_t function) {
  dl_find_object found{};
  return __real__dl_find_object(at(function), &found) == 0 ? found.dlfo_link_map->l_name : "";
}

void close_gate(const Elf64_Rela& relocation) {
  const uint64_t index = ELF64_R_SYM(relocation.r_info);
  const Elf64_Sym& symbol = at<Elf64_Sym>(dynamic_entry(DT_SYMTAB))[index];
  if (index >= GATE_COUNT || symbol.st_shndx != SHN_UNDEF ||
      ELF64_ST_TYPE(symbol.st_info) != STT_FUNC) {
    return;
  }
  const char* const name = at(dynamic_entry(DT_STRTAB) + symbol.st_name);
  uint64_t& word = *at<uint64_t>(relocation.r_offset);
  if (word == 0 || relocation.r_addend != 0 || !can_pass_gate(name)) return;
  if (std::strcmp(name, "__tls_get_addr") == 0) {
    if (owns_its_memory()) return;  // It may step on stacks that cannot be told from a thread's.
    return stand_in_for_thread_locals(word, library.dlpi_tls_modid, segment(PT_TLS),
                                      at(kThreadLocalsAddress));
  }
  tickrec_imports[index] = {word, traits_of(name, library_of(word))};
  word = reinterpret_cast<uint64_t>(tickrec_gates[index]);
}

void for_each_relocation(const auto& visit) {
  for (const auto& [table, size] : {std::pair(DT_RELA, DT_RELASZ), {DT_JMPREL, DT_PLTRELSZ}}) {
    for (const Elf64_Rela& relocation :
         std::span(at<Elf64_Rela>(dynamic_entry(table)), dynamic_entry(size) / sizeof(Elf64_Rela)))
      visit(relocation);
  }
}

}  // namespace

void meet_loader(uint64_t answer_request) { tickrec_loader.function = answer_request; }

int64_t ask_loader(Request request, const char* path, uint64_t number, void* data, uint64_t size,
                   const FileHandle* file) {
  if (tickrec_loader.function == 0) return -EACCES;
  if (owns_its_memory()) exchange().running_static = running_static();
  const int64_t answer = tickrec_ask_loader(request, path, number, data, size, file);
  if (answer == kUnrecorded) fail_call("it read what was not recorded");
  return answer;
}

void run_aside(void (*work)(int), int argument) {
  // Not on the stack, where it would cover the traces of the step that the doctor looks for.
  static Import aside{0, FEW_ARGUMENTS | NO_RAX | NO_RDX | NO_XMM0 | NO_XMM1};
  aside.function = reinterpret_cast<uint64_t>(work);
  tickrec_call_import(argument, &aside);
}

const char* close_gates() {
  if (!find_this_library()) return "it is not at the address for which it was linked";
  if (!map_stack_and_thread_locals()) return "something is mapped where its imports' stack goes";
  protect_relocated_pages(PROT_READ | PROT_WRITE);
  for_each_relocation([](const Elf64_Rela& relocation) {
    if (ELF64_R_SYM(relocation.r_info) != 0) close_gate(relocation);
  });
  protect_relocated_pages(PROT_READ);
  return nullptr;
}

void resolve_functions_again() {
  for_each_relocation([](const Elf64_Rela& relocation) {
    if (ELF64_R_TYPE(relocation.r_info) != R_X86_64_IRELATIVE ||
        is_in_world(at(relocation.r_offset)))
      return;
    ++lane().outside_depth;  // They first ran before there was a world.
    const uint64_t function = reinterpret_cast<uint64_t (*)()>(relocation.r_addend)();
    --lane().outside_depth;
    if (*at<uint64_t>(relocation.r_offset) == function) return;
    protect_relocated_pages(PROT_READ | PROT_WRITE);
    *at<uint64_t>(relocation.r_offset) = function;
    protect_relocated_pages(PROT_READ);
  });
}

}  // namespace tickrec::ingame
