#include "rerun/doctor/library_checks.hpp"

#include <algorithm>
#include <array>

#include "base/error.hpp"
#include "base/text.hpp"
#include "rerun/doctor/call_graph.hpp"

namespace tickrec::doctor {
namespace {

struct Hazard {
  bool is_fault;
  const char* kind;
  const char* what;  // Completes "it ...".
  const char* remedy;
  std::string_view imports;  // Each between spaces.
};

constexpr std::array kHazards{
    Hazard{true, "clock", "reads a clock",
           "Count steps instead, or have the server pass the time in as an action.",
           " clock_gettime gettimeofday timespec_get ftime times getrusage sysinfo "},
    Hazard{
        true, "random", "uses a random source that is not in the world",
        "Keep a generator, such as std::mt19937, in the world, and seed it from the room's seed.",
        " getrandom getentropy arc4random arc4random_buf arc4random_uniform rand srand random"
        " srandom drand48 lrand48 mrand48 srand48 strfry "},
    Hazard{true, "thread", "starts a thread or a process",
           "Do the work in the server, and pass its result in as an action.",
           " pthread_create thrd_create clone fork vfork posix_spawn system popen timer_create "},
    Hazard{true, "maths", "uses maths whose result depends on the processor",
           "Use float or double, whose functions are linked into the game.",
           " sinl cosl tanl asinl acosl atanl atan2l sincosl sinhl coshl tanhl expl exp2l expm1l"
           " log2l log10l log1pl logl powl j0 j1 jn y0 y1 yn "},
    Hazard{false, "input", "can read files or sockets",
           "List fixed files under ASSETS, and pass all other input in as actions.",
           " open open64 openat openat64 fopen fopen64 opendir stat stat64 access read pread recv"
           " recvfrom recvmsg socket dlopen "},
    Hazard{false, "machine", "can read the state of its process or machine",
           "Pass what it needs in the room's config. Only this machine and this environment were "
           "tried, so run the doctor where the server runs.",
           " getenv secure_getenv getpid gettid getuid gethostname sched_getcpu sysconf"
           " pthread_self setlocale localtime localtime_r mktime syscall "},
    Hazard{false, "memory", "can get memory that is outside the world",
           "Use malloc or new for anything that a later step reads.",
           " mmap mmap64 sbrk asprintf vasprintf __asprintf_chk getline getdelim open_memstream "},
};

bool is_part_of_libc(std::string_view library) {
  constexpr std::array kPrefixes{"libc.so", "libm.so", "ld-linux", "libpthread.so", "libdl.so"};
  return std::ranges::any_of(kPrefixes,
                             [&](const char* prefix) { return library.starts_with(prefix); });
}

void check_imports(const elf::File& file, const CallGraph& graph,
                   const std::vector<std::string>& allowed, std::vector<Finding>& findings) {
  for (const Hazard& hazard : kHazards) {
    Finding finding{.is_fault = false,
                    .kind = hazard.kind,
                    .what = fmt::format("It {}.", hazard.what),
                    .remedy = hazard.remedy};
    for (const elf::Import& import : file.imports()) {
      if (hazard.imports.find(fmt::format(" {} ", import.name)) == std::string_view::npos) continue;
      for (const std::string& user : graph.users_of(import.slot)) {
        finding.places.push_back(fmt::format("{} calls {}", user, import.name));
        if (std::ranges::count(allowed, import.name) == 0) finding.is_fault = hazard.is_fault;
      }
    }
    if (!finding.places.empty()) findings.push_back(std::move(finding));
  }
}

void check_replaced_clocks(const elf::File& file, const CallGraph& graph,
                           std::vector<Finding>& findings) {
  Finding finding{.is_fault = false,
                  .kind = "game_time",
                  .what = "It tries to read a clock, and gets the room's age in game time instead.",
                  .remedy = "That re-runs exactly. For the time of day, pass it in as an action."};
  for (const std::string name : {"time", "clock"}) {
    const elf::Symbol* replacement = file.symbol_named("__wrap_" + name);
    if (replacement == nullptr) continue;
    for (const std::string& user : graph.users_of(replacement->address)) {
      finding.places.push_back(fmt::format("{} calls {}", user, name));
    }
  }
  if (!finding.places.empty()) findings.push_back(std::move(finding));
}

void check_needed_libraries(const elf::File& file, std::vector<Finding>& findings) {
  Finding finding{.kind = "shared_library",
                  .what = "It needs shared libraries, whose code and state are not recorded.",
                  .remedy = "Give their static archives to LINKS in tickrec_add_game()."};
  for (const std::string_view library : file.needed_libraries()) {
    if (!is_part_of_libc(library)) finding.places.push_back(printable(library));
  }
  if (!finding.places.empty()) findings.push_back(std::move(finding));
}

}  // namespace

std::vector<std::string> globals_outside_world(const types::Program& program) {
  const elf::Section* marked = program.file().section(".tickrec.outside");
  std::vector<std::string> names;
  for (const elf::Symbol& symbol : program.file().symbols()) {
    if (symbol.kind == elf::Symbol::Kind::kThreadLocal && !is_runtime(symbol)) {
      names.push_back("thread_local " + printable(elf::demangle(symbol.name)));
    } else if (marked != nullptr && symbol.address - marked->address < marked->data.size()) {
      names.push_back("global " + printable(elf::demangle(symbol.name)));
    }
  }
  return names;
}

std::vector<Finding> check_library(const types::Program& program,
                                   const std::vector<std::string>& allowed) {
  std::vector<Finding> findings;
  const CallGraph graph(program.file());
  check_imports(program.file(), graph, allowed, findings);
  check_replaced_clocks(program.file(), graph, findings);
  check_needed_libraries(program.file(), findings);
  if (program.root().kind == TICKREC_TYPE_OPAQUE) {
    findings.push_back(
        {.is_fault = false,
         .kind = "no_schema",
         .what = "It has no schema, so reports can name no field and checks can read none.",
         .remedy = "Describe the world's type with TICKREC_DESCRIBE."});
  }
  return findings;
}

}  // namespace tickrec::doctor
