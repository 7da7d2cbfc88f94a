#pragma once

#include <functional>
#include <map>
#include <set>
#include <vector>

#include "format/records.hpp"
#include "recorder/changes.hpp"
#include "recorder/volume.hpp"

namespace tickrec::recorder {

// Tombstones and facts. Both are permanent (rule 12), and are kept even for marks that are not
// here.
class Ledger {
 public:
  Ledger(Volume& volume, Changes& changes) : volume_(volume), changes_(changes) {}

  // These must be valid. Adding one twice writes it once.
  const Record& add(const format::Tombstone& tombstone);
  const Record& add(const format::Fact& fact);
  // Keeps it over a restart, as a fact that is never published, since every recorder has one. A
  // failure is only logged.
  void note_revocation(const std::string& token_id);
  os::Task<> sync(std::vector<const Record*> records);
  // Lists in published() all that has been synced. Returns the marks that it has tombstones for.
  std::vector<MarkId> publish();
  // For recovery.
  void adopt(EntryKind kind, const Place& place, BytesView payload);

  // True as soon as the tombstone is added.
  bool ends(const MarkId& mark, const HoldId& hold) const;
  // Synced records. It only grows, so a reader needs only a count to keep its place.
  const std::vector<const Record*>& published() const { return published_; }
  const std::set<std::string>& revoked_tokens() const { return revoked_tokens_; }

 private:
  const Record& write_once(const Bytes& key, EntryKind kind, Bytes payload);

  Volume& volume_;
  Changes& changes_;
  std::map<Bytes, Record> records_;
  std::vector<const Record*> unpublished_;
  std::vector<const Record*> published_;
  std::set<std::string> revoked_tokens_;
};

}  // namespace tickrec::recorder
