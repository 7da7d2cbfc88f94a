#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "base/bytes.hpp"

namespace tickrec::server {

// The modules that tickrec-link put in a server's library, as the list beside that names them.
class NamedModules {
 public:
  explicit NamedModules(const std::string& library);

  // Whether the file is that module, or a copy of it that may have been stripped. The module may
  // have been built again meanwhile. If it or the list has gone, any file is.
  bool is_copy(const char* path, uint64_t number) const;

 private:
  struct Module {
    std::filesystem::path path;
    std::optional<Bytes> first_origin;
  };

  std::vector<Module> modules_;
};

}  // namespace tickrec::server
