#include "rerun/debug/gdb_target.hpp"

#include <dlfcn.h>
#include <link.h>
#include <sys/auxv.h>

#include <climits>
#include <cstddef>
#include <span>

#include "base/error.hpp"
#include "base/files.hpp"
#include "base/process.hpp"

namespace tickrec::rerun {
namespace {

constexpr int kMostLibraries = 1000;  // The game could have made a ring of their list.

// By gdb's numbers. The x87's eight control registers, which the kernel has in another form, are
// empty.
std::vector<std::span<char>> places_in(Registers& registers) {
  std::vector<std::span<char>> places;
  const auto add = [&](void* first, size_t size) {
    places.emplace_back(static_cast<char*>(first), size);
  };
  user_regs_struct& r = registers.general;
  user_fpregs_struct& f = registers.floating;
  for (auto* word : {&r.rax, &r.rbx, &r.rcx, &r.rdx, &r.rsi, &r.rdi, &r.rbp, &r.rsp, &r.r8, &r.r9,
                     &r.r10, &r.r11, &r.r12, &r.r13, &r.r14, &r.r15, &r.rip})
    add(word, 8);
  for (auto* word : {&r.eflags, &r.cs, &r.ss, &r.ds, &r.es, &r.fs, &r.gs}) add(word, 4);
  for (size_t i = 0; i < 8; ++i) add(&f.st_space[4 * i], 10);
  places.resize(places.size() + 8);
  for (size_t i = 0; i < 16; ++i) add(&f.xmm_space[4 * i], 16);
  add(&f.mxcsr, 4);
  for (auto* word : {&r.orig_rax, &r.fs_base, &r.gs_base}) add(word, 8);
  return places;
}

uint64_t loader_address(pid_t pid) {
  const Bytes vector = read_file(fmt::format("/proc/{}/auxv", pid));
  for (ByteReader reader(vector); !reader.done();) {
    if (const auto [key, value] = reader.fixed<std::array<uint64_t, 2>>(); key == AT_BASE)
      return value;
  }
  return 0;
}

std::string xml_attribute(std::string_view text) {
  std::string escaped;
  for (const char c : text)
    escaped += c == '"' || c == '&' || c == '<' ? fmt::format("&#{};", int{c}) : std::string(1, c);
  return escaped;
}

}  // namespace

std::string registers_for_gdb(Registers registers) {
  std::string text;
  for (const std::span<char> place : places_in(registers))
    text += place.empty() ? "xxxxxxxx" : to_hex({place.data(), place.size()});
  return text;
}

void set_register(Registers& registers, uint64_t number, BytesView value) {
  const std::vector<std::span<char>> places = places_in(registers);
  if (number >= places.size() || places[number].size() != value.size())
    fail(Cause::kInvalid, "register {} cannot be set", number);
  value.copy(places[number].data(), value.size());
}

std::string libraries_for_gdb(const Tracee& process, pid_t pid) {
  // The player is this same program, so its dynamic loader keeps the list at the same offset.
  const uint64_t list = reinterpret_cast<uint64_t>(dlsym(RTLD_DEFAULT, "_r_debug")) -
                        getauxval(AT_BASE) + loader_address(pid);
  std::string xml = R"(<library-list-svr4 version="1.0">)";
  uint64_t entry = process.read_word(list + offsetof(r_debug, r_map));
  for (int count = 0; entry != 0 && count < kMostLibraries; ++count) {
    const auto field = [&](size_t offset) { return process.read_word(entry + offset); };
    std::string path = process.read(field(offsetof(link_map, l_name)), PATH_MAX);
    path = count == 0 ? own_program().string() : path.substr(0, path.find('\0'));
    if (path.starts_with('/') && !path.starts_with("/proc/")) {
      xml += fmt::format(R"(<library name="{}" lm="{:#x}" l_addr="{:#x}" l_ld="{:#x}" lmid="0"/>)",
                         xml_attribute(path), entry, field(offsetof(link_map, l_addr)),
                         field(offsetof(link_map, l_ld)));
    }
    entry = field(offsetof(link_map, l_next));
  }
  return xml + "</library-list-svr4>";
}

}  // namespace tickrec::rerun
