// getpwuid() and its kin, from readings. A group has no members.
#include <grp.h>
#include <pwd.h>

#include <cstring>

#include "game/server/lasting.hpp"
#include "game/server/machine_answers.hpp"

namespace tickrec::ingame {
namespace {

enum Field : uint8_t { kName, kId, kUsersGroup, kFullName, kHome, kShell, kUsersFields };

// What the calls without a buffer point to.
struct LastAccount {
  std::string users_texts = std::string(2048, '\0');
  passwd user{};
  std::string groups_name;
  char* no_member = nullptr;
  group team{};
};
Lasting<LastAccount> last_account;

uint32_t number_in(const std::string& text) { return std::strtoul(text.c_str(), nullptr, 10); }

// As getpwnam_r().
int find_user(const std::string& subject, passwd* user, char* buffer, size_t room,
              passwd** result) {
  const std::vector<std::string> texts = ask_fields(Fact::kAccount, subject).texts;
  *result = nullptr;
  if (texts.size() != kUsersFields) return 0;
  size_t used = 0;
  const auto keep = [&](const std::string& text) {
    char* const place = buffer + used;
    used += text.size() + 1;
    return used <= room ? static_cast<char*>(std::memcpy(place, text.c_str(), text.size() + 1))
                        : nullptr;
  };
  *user = {keep(texts[kName]),     keep("x"),
           number_in(texts[kId]),  number_in(texts[kUsersGroup]),
           keep(texts[kFullName]), keep(texts[kHome]),
           keep(texts[kShell])};
  if (used > room) return ERANGE;
  *result = user;
  return 0;
}

passwd* find_user(const std::string& subject) {
  LastAccount& kept = *last_account;
  passwd* result = nullptr;
  find_user(subject, &kept.user, kept.users_texts.data(), kept.users_texts.size(), &result);
  return result;
}

group* find_group(const std::string& subject) {
  const std::vector<std::string> texts = ask_fields(Fact::kAccount, subject).texts;
  if (texts.size() <= kId) return nullptr;
  LastAccount& kept = *last_account;
  kept.groups_name = texts[kName];
  kept.team.gr_name = kept.groups_name.data();
  kept.team.gr_passwd = const_cast<char*>("x");
  kept.team.gr_gid = number_in(texts[kId]);
  kept.team.gr_mem = &kept.no_member;
  return &kept.team;
}

}  // namespace

extern "C" {

int __wrap_getpwuid_r(uid_t id, passwd* user, char* buffer, size_t room, passwd** result) {
  return find_user("uid " + std::to_string(id), user, buffer, room, result);
}

int __wrap_getpwnam_r(const char* name, passwd* user, char* buffer, size_t room, passwd** result) {
  return find_user(std::string("user ") + name, user, buffer, room, result);
}

passwd* __wrap_getpwuid(uid_t id) { return find_user("uid " + std::to_string(id)); }
passwd* __wrap_getpwnam(const char* name) { return find_user(std::string("user ") + name); }
group* __wrap_getgrgid(gid_t id) { return find_group("gid " + std::to_string(id)); }
group* __wrap_getgrnam(const char* name) { return find_group(std::string("group ") + name); }

}  // extern "C"
}  // namespace tickrec::ingame
