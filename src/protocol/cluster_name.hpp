#pragma once

#include "format/records.hpp"
#include "os/network.hpp"

namespace tickrec::protocol {

// Stands for the cluster. It is a digest of its certificate.
inline std::string cluster_name(const os::Credentials& credentials) {
  constexpr size_t kDigits = 16;
  return format::object_id(credentials.authority).hex().substr(0, kDigits);
}

}  // namespace tickrec::protocol
