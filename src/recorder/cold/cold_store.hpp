#pragma once

#include <list>
#include <set>

#include "cold/pack_store.hpp"
#include "os/scope.hpp"
#include "protocol/inventory.pb.h"
#include "recorder/store/options.hpp"

namespace tickrec::recorder {

// One cold store, and what this recorder has lately found of it.
class ColdStore {
 public:
  ColdStore(os::Host& host, const ColdStoreOptions& options, os::Duration after);

  // Empty until it has answered.
  const Bytes& id() const { return usage_.id(); }
  const protocol::ColdStoreUsage& usage() const { return usage_; }
  bool is_well() const { return !id().empty() && usage_.trouble().empty(); }
  cold::PackStore packs(std::string folder) const { return {host_, *bucket_, std::move(folder)}; }

  // Until it has first answered or failed.
  os::Task<> await_probe(os::Time deadline);
  // A call to it has failed, so it is probed now.
  void doubt() { doubted_.notify(); }
  // It is given no packs for a while.
  void note_refusal(const Error& error);
  // Those whose packs do not count. If there are `too_many` to name, none of its packs count.
  void set_unsound(const std::set<MarkId>& marks, bool too_many);

 private:
  os::Task<> probe();
  void review_trouble();

  os::Host& host_;
  const std::shared_ptr<cold::Bucket> bucket_;
  protocol::ColdStoreUsage usage_;
  std::string silence_ = "it has not answered yet";
  os::Time refused_until_;
  bool was_probed_ = false;
  os::Signal probed_;
  os::Signal doubted_;
  os::Scope task_;
};

using ColdStores = std::list<ColdStore>;

// Null if none has that id.
ColdStore* find(ColdStores& stores, BytesView id);

}  // namespace tickrec::recorder
