// usage: libc names|accounts|options|encodings|texts|signals|process
#include <arpa/inet.h>
#include <fcntl.h>
#include <getopt.h>
#include <grp.h>
#include <iconv.h>
#include <ifaddrs.h>
#include <langinfo.h>
#include <libgen.h>
#include <libintl.h>
#include <net/if.h>
#include <netdb.h>
#include <pwd.h>
#include <regex.h>
#include <sys/signalfd.h>
#include <sys/time.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <map>
#include <random>
#include <string>
#include <vector>

#include "show.hpp"

namespace {

std::minstd_rand dice;

void print_address(const sockaddr* address) {
  char host[64] = {}, port[8] = {};
  getnameinfo(address, sizeof(sockaddr_in6), host, sizeof host, port, sizeof port,
              NI_NUMERICHOST | NI_NUMERICSERV);
  std::printf("%s %s\n", host, port);
}

void look_up(const char* name, const char* service, addrinfo hints) {
  addrinfo* list = nullptr;
  if (SHOW(-getaddrinfo(name, service, &hints, &list)) != 0) return;
  for (const addrinfo* next = list; next != nullptr; next = next->ai_next) {
    std::printf("%d %d %d ", next->ai_socktype, next->ai_protocol, next->ai_addrlen);
    print_address(next->ai_addr);
  }
  freeaddrinfo(list);
}

// None of these needs a name server.
void try_names() {
  look_up("127.0.0.1", "80", {});
  look_up("::1", nullptr, {.ai_socktype = SOCK_DGRAM});
  look_up(nullptr, "27960", {AI_PASSIVE, AF_INET6, SOCK_DGRAM});
  look_up(nullptr, "27960", {0, AF_INET, SOCK_STREAM});
  look_up("10.1", "1", {AI_V4MAPPED, AF_INET6, SOCK_STREAM});
  look_up("10.0.0.1", "1", {0, AF_INET6});
  look_up("localhost", "1", {AI_NUMERICHOST});
  look_up(nullptr, nullptr, {});
  for (int round = 0; round < 2; ++round, usleep(50'000)) {
    const hostent* const host = gethostbyname("localhost");
    std::puts(inet_ntoa(*reinterpret_cast<const in_addr*>(host->h_addr)));
  }
  ifaddrs* interfaces = nullptr;
  SHOW(getifaddrs(&interfaces));
  for (const ifaddrs* next = interfaces; next != nullptr; next = next->ifa_next) {
    if ((next->ifa_flags & IFF_LOOPBACK) == 0 || next->ifa_addr->sa_family == AF_PACKET) continue;
    SHOW(if_nametoindex(next->ifa_name));
    print_address(next->ifa_addr);
    print_address(next->ifa_netmask);
  }
  freeifaddrs(interfaces);
}

void try_accounts() {
  const passwd* user = getpwuid(0);
  std::printf("%s %s %s\n", user->pw_name, user->pw_dir, user->pw_shell);
  std::puts(getgrgid(getpwnam("root")->pw_gid)->gr_name);
  SHOW(getpwnam("no such user") == nullptr);
  passwd entry{}, *found = nullptr;
  char texts[4];
  SHOW(getpwuid_r(0, &entry, texts, sizeof texts, &found));
}

void try_options() {
  const std::vector<std::string> words{
      "-a", "-b",    "-ab",     "-bx",    "-c",     "-cx", "-z", "--port", "--po=1",  "--p",
      "--", "--all", "--all=1", "--pace", "--none", "map", "-",  "other",  "--pace=2"};
  const option names[] = {{"port", required_argument, nullptr, 'p'},
                          {"pace", optional_argument, nullptr, 'q'},
                          {"all", no_argument, nullptr, 'a'},
                          {}};
  opterr = 0;
  for (int round = 0; round < 2000; ++round) {
    std::vector<char*> line{const_cast<char*>("server")};
    while (dice() % 6 != 0) line.push_back(const_cast<char*>(words[dice() % words.size()].data()));
    const char* const letters =
        std::array<const char*, 4>{"ab:c::", "+ab:c::", "-ab:c::", ":ab:c::"}[round % 4];
    const int count = static_cast<int>(line.size());
    optind = 0;
    for (int found = 0; (found = getopt_long(count, line.data(), letters, names, nullptr)) != -1;)
      std::printf("%d %s %d, ", found, optarg != nullptr ? optarg : "", found == '?' ? optopt : 0);
    for (int at = 0; at < count; ++at) std::printf("%s%s ", at == optind ? "| " : "", line[at]);
    std::puts("");
  }
}

std::string convert(const char* to, const char* from, std::string text, size_t room = 100) {
  std::string result(room, '\0');
  char *in = text.data(), *out = result.data();
  size_t unread = text.size();
  iconv_t conversion = iconv_open(to, from);
  SHOW(static_cast<int64_t>(iconv(conversion, &in, &unread, &out, &room)));
  iconv_close(conversion);
  result.resize(result.size() - room);
  for (const char byte : result) std::printf("%02hhx", byte);
  std::printf(" %zu\n", unread);
  return result;
}

void try_encodings() {
  for (const char* form :
       {"UTF-32LE", "UTF-32BE", "UTF-16LE", "UTF-16BE", "WCHAR_T", "ISO-8859-1"}) {
    for (const char* text : {"aé߿ࠀ€😀", "a\xff", "a\xe2\x82", "\xc0\x80", "\xed\xa0\x80", "\xe2z"})
      convert("UTF-8", form, convert(form, "UTF-8", text));
    convert(form, "utf8", "too long", 6);
  }
}

void try_texts() {
  bindtextdomain(textdomain("arena"), "/nowhere");
  std::printf("%s %s %s\n", gettext("frag"), ngettext("life", "lives", 2), nl_langinfo(CODESET));
  SHOW(getprotobyname("udp")->p_proto);
  for (const char* text : {"^([[:alpha:]]+)_([0-9]{2})?$", "BOT|x*", "(open"}) {
    regex_t pattern;
    if (SHOW(regcomp(&pattern, text, REG_EXTENDED | REG_ICASE)) != 0) continue;
    usleep(300'000);
    for (const char* name : {"bot_12", "ana_", "_1"}) {
      regmatch_t groups[3] = {};
      if (SHOW(regexec(&pattern, name, 3, groups, 0)) != 0) continue;
      for (const regmatch_t& group : groups) std::printf("%d %d\n", group.rm_so, group.rm_eo);
    }
    regfree(&pattern);
  }
}

void try_signals() {
  struct sigaction action{};
  action.sa_handler = [](int number) { std::printf("handled %d\n", number); };
  for (const int number : {SIGUSR1, SIGALRM, SIGKILL}) SHOW(sigaction(number, &action, nullptr));
  SHOW(raise(SIGUSR1));
  SHOW(kill(getpid(), SIGUSR1));
  sigset_t set;
  sigemptyset(&set);
  sigaddset(&set, SIGUSR1);
  SHOW(sigprocmask(SIG_BLOCK, &set, nullptr) + raise(SIGUSR1));
  SHOW(sigwaitinfo(&set, nullptr));
  signalfd_siginfo details{};
  SHOW(raise(SIGUSR1));
  SHOW(read(signalfd(-1, &set, 0), &details, sizeof details) + details.ssi_signo);
  SHOW(raise(SIGUSR1));
  SHOW(sigprocmask(SIG_UNBLOCK, &set, nullptr));

  action.sa_handler = [](int) {};
  sigaction(SIGALRM, &action, nullptr);
  const itimerval often{{0, 40'000}, {0, 40'000}};
  SHOW(setitimer(ITIMER_REAL, &often, nullptr));
  SHOW(poll(nullptr, 0, -1));
  SHOW(pause());
  alarm(0);
}

void try_process() {
  for (std::string path : {"a/b/c", "a/b//", "/a", "a", "/", "", "a//b"})
    std::puts(dirname(path.data()));
  char program[4096] = {};
  SHOW(readlink("/proc/self/exe", program, sizeof program));
  std::printf("%s %s\n", program, program_invocation_short_name);
  const int file = open("saved", O_WRONLY | O_CREAT, 0600);
  for (int round = 0; round < 3; ++round, usleep(40'000))
    SHOW(write(file, program, sizeof program) + fdatasync(file));
  std::atexit([] { std::puts("second"); });
  std::atexit([] { std::puts("first"); });
}

}  // namespace

int main(int /*count*/, char** arguments) {
  const std::map<std::string, void (*)()> parts{
      {"names", try_names},         {"accounts", try_accounts}, {"options", try_options},
      {"encodings", try_encodings}, {"texts", try_texts},       {"signals", try_signals},
      {"process", try_process}};
  parts.at(arguments[1])();
}
