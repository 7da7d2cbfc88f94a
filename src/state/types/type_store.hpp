#pragma once

#include <memory>
#include <string>

#include "base/shared_bytes.hpp"

namespace tickrec::types {

// Where the decoded types of large builds outlast a process. Any thread may use one.
class TypeStore {
 public:
  virtual ~TypeStore() = default;

  // For the rest of this process.
  static void use(std::shared_ptr<const TypeStore> store);
  static std::shared_ptr<const TypeStore> in_use();  // Null if there is none.
  // Of that library's types, as this very program reads them.
  static std::string key_for(BytesView library);

  // Just what was kept, or else empty. Neither throws.
  virtual SharedBytes find(const std::string& key) const = 0;
  virtual void keep(const std::string& key, BytesView bytes) const = 0;
};

}  // namespace tickrec::types
