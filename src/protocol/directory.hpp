#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "protocol/gateway.pb.h"
#include "protocol/mark_lookup.hpp"
#include "protocol/settings.hpp"

namespace tickrec::protocol {

// How a command finds marks and sessions by the ids that people type (rule 17). It asks recorders.
// Gateways stand in if the settings name no recorder or those cannot tell.
class Directory {
 public:
  // `gateways` must outlive it.
  Directory(os::Host& host, Gateways& gateways, const Settings& settings)
      : gateways_(gateways),
        seeds_(host, settings.recorders, settings.copies, settings.cache),
        tasks_(host.loop) {}

  // For a play, which waits for no ledger (rule 38). If no holder has a lease, the reply is
  // `provisional`, and the ledger is asked meanwhile.
  os::Task<LocateMark::Reply> find(LocateMark request);
  // What locate() would have given in place of `found`: perhaps a wider window, or kNotFound for a
  // released mark. Await it before any verdict.
  os::Task<LocateMark::Reply> confirm(LocateMark::Reply found);

  os::Task<LocateMark::Reply> locate(LocateMark request, OnFound on_found = {});
  os::Task<LocateSteps::Reply> locate(LocateSteps request);
  // Whether an id is a session's rather than a mark's. Throws kInvalid if it is both.
  os::Task<bool> names_session(std::string id);

  // Recorders to ask, the best first.
  std::vector<os::Address> recorders() const { return seeds_.addresses(); }
  std::vector<os::Address> share_first_contacts() { return seeds_.share_first_contacts(); }

 private:
  struct Search;

  os::Task<> run(std::shared_ptr<Search> search, LocateMark request);
  template <typename Reply>
  os::Task<Reply> first_of(os::Task<Reply> from_recorders, os::Task<Reply> from_gateways);
  os::Task<Findings> ask_catalogue(Subject subject);
  os::Task<Findings> find_one(Subject subject);
  os::Task<LocateMark::Reply> ask_recorders(LocateMark request, OnFound on_found);
  os::Task<LocateSteps::Reply> ask_recorders(LocateSteps request);
  os::Task<bool> recorders_name_session(std::string id);
  os::Task<bool> gateways_name_session(std::string id);

  Gateways& gateways_;
  Seeds seeds_;
  bool unlisted_ = false;  // In this look-up, a gateway has said that it does not know the id.
  std::map<Bytes, std::shared_ptr<Search>> provisional_;  // By their marks.
  os::Scope tasks_;
};

}  // namespace tickrec::protocol
