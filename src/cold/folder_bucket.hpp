#pragma once

#include <filesystem>
#include <memory>

#include "cold/bucket.hpp"
#include "os/real_host.hpp"

namespace tickrec::cold {

// A folder that must exist already, so that a volume which is not mounted is never taken for an
// empty one. It is used from threads of its own: a share that hangs holds up no other disk.
class FolderBucket : public Bucket {
 public:
  FolderBucket(os::RealHost& real, std::filesystem::path root);
  ~FolderBucket() override;

  os::Task<std::optional<Bytes>> get(std::string name) override;
  os::Task<bool> has(std::string name) override;
  os::Task<> put(std::string name, Bytes content, IfThere if_there) override;
  os::Task<> remove(std::string name) override;
  os::Task<std::vector<std::string>> list(std::string folder, std::string after,
                                          size_t limit) override;

 private:
  struct Threads;
  template <typename Result>
  os::Task<Result> elsewhere(std::function<Result()> work);

  os::RealHost& real_;
  const std::filesystem::path root_;
  std::unique_ptr<Threads> threads_;
};

}  // namespace tickrec::cold
