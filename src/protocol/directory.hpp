#pragma once

#include <string>
#include <vector>

#include "protocol/gateway.pb.h"
#include "protocol/seeds.hpp"
#include "protocol/settings.hpp"

namespace tickrec::protocol {

// How a command finds marks and sessions by the ids that people type (rule 17). It asks recorders.
// Gateways stand in if the settings name no recorder or those cannot tell.
class Directory {
 public:
  // `gateways` must outlive it.
  Directory(os::Host& host, Gateways& gateways, const Settings& settings)
      : gateways_(gateways), seeds_(host, settings.recorders, settings.copies) {}

  os::Task<LocateMark::Reply> locate(LocateMark request);
  os::Task<LocateSteps::Reply> locate(LocateSteps request);
  // Whether an id is a session's rather than a mark's. Throws kInvalid if it is both.
  os::Task<bool> names_session(std::string id);

 private:
  template <typename Reply>
  os::Task<Reply> first_of(os::Task<Reply> from_recorders, os::Task<Reply> from_gateways);
  os::Task<Findings> ask_catalogue(Subject subject);
  os::Task<Findings> find_one(Subject subject);
  os::Task<LocateMark::Reply> ask_recorders(LocateMark request);
  os::Task<LocateSteps::Reply> ask_recorders(LocateSteps request);
  os::Task<bool> recorders_name_session(std::string id);
  os::Task<bool> gateways_name_session(std::string id);

  Gateways& gateways_;
  Seeds seeds_;
  bool unlisted_ = false;  // In this look-up, a gateway has said that it does not know the id.
};

}  // namespace tickrec::protocol
