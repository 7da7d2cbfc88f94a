#pragma once

#include <map>

#include "os/turnstile.hpp"
#include "recorder/cold/cold_store.hpp"
#include "recorder/cold/notes.hpp"

namespace tickrec::recorder {

// Serves the objects of open notes from their packs. It reads whole packs and a few ahead, and
// keeps them in memory for some seconds, so that a re-run waits for about one request to the store.
class PackReader {
 public:
  // `on_failure` is told of a note one of whose packs could not be read.
  PackReader(os::Loop& loop, ColdStores& stores, const Notes& notes,
             std::function<void(const SharedNote&)> on_failure);

  // `contents` has one entry for each id. It fills those that are empty and in some open note, and
  // throws kUnavailable if it cannot (rule 15).
  os::Task<std::vector<Bytes>> fill(std::vector<ObjectId> ids, std::vector<Bytes> contents);

 private:
  struct Load {
    os::Time began;
    os::Time used;
    std::unordered_map<ObjectId, format::Object> objects;  // Empty until it has worked.
    uint64_t bytes = 0;
    std::optional<Error> error;
  };
  using Loads = std::map<std::string, std::shared_ptr<Load>>;  // By the pack's name.

  // Null if it must be waited for. Its loads are kept in `own`.
  const format::Object* look_for(const ObjectId& id, std::vector<Notes::Place> places, Loads& own);
  std::shared_ptr<Load> start(const Notes::Place& place);
  void read_ahead(Notes::Place place);
  os::Task<> load(Notes::Place place, std::shared_ptr<Load> into);
  os::Task<cold::PackStore::Objects> read(Notes::Place place);
  void trim();
  os::Task<> keep_trimmed();

  os::Loop& loop_;
  ColdStores& stores_;
  const Notes& notes_;
  const std::function<void(const SharedNote&)> on_failure_;
  Loads loads_;
  size_t running_ = 0;
  std::map<Bytes, os::Turnstile> reads_;  // By store, so that a silent one holds up no other.
  os::Signal loaded_;
  os::Scope tasks_;
};

}  // namespace tickrec::recorder
