#pragma once

#include <deque>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "game/types/program.hpp"

namespace tickrec::types {

// A type of the original build, and what stands in its place in the patched one.
struct Match {
  struct Member {
    const Field* original;
    const Field* patched;
    const Match* match;
  };

  const Type* original = nullptr;
  const Type* patched = nullptr;
  std::string path;             // Where the schema first uses it, such as "enemies[].goal".
  std::vector<Member> members;  // The fields that both have.
  const Match* element = nullptr;

  bool is_compatible = true;  // A value of one can be read as a value of the other.
  bool same_bytes = true;     // Its own bytes mean the same in both, so memcpy carries them over.
  bool owns_memory = false;   // It, or something that it embeds, owns elements.
  bool has_pointers = false;  // It, or something that it embeds, is of kind POINTER.
};

using TypeNames = std::set<std::string>;

// Matches two builds' schemas, field by field, by name.
class Pairing {
 public:
  // The structs named in `moved` count as changed, even if they are not.
  Pairing(const Program& original, const Program& patched, TypeNames moved = {});
  Pairing(const Pairing&) = delete;
  Pairing& operator=(const Pairing&) = delete;

  const Match& root() const { return matches_.front(); }
  const std::deque<Match>& matches() const { return matches_; }
  // The structs whose values a hand-over moves to new blocks.
  TypeNames changed_structs() const;

 private:
  const Match* match(const Type& original, const Type& patched, const std::string& path);
  void match_fields(Match& parent);

  const TypeNames moved_;
  std::deque<Match> matches_;
  std::map<std::pair<const Type*, const Type*>, const Match*> known_;
  std::vector<Match*> lacking_element_;
};

std::string field_path(const std::string& parent, std::string_view field);
// Such as "integer of 4 bytes".
std::string describe(const Type& type);

}  // namespace tickrec::types
