#pragma once

#include <vector>

#include "format/object.hpp"
#include "os/turnstile.hpp"
#include "protocol/recorder.pb.h"

namespace tickrec::recorder {

// Works out the ids of the objects in requests, on other cores if there are any.
class Hashers {
 public:
  Hashers(os::Loop& loop, unsigned cores);

  // As take_objects().
  os::Task<std::vector<format::Object>> take(google::protobuf::RepeatedPtrField<Bytes>& contents);

 private:
  os::Loop& loop_;
  const size_t threads_;
  const size_t most_taken_;
  os::Turnstile taken_;  // It only counts them.
  os::Turnstile turns_;
};

}  // namespace tickrec::recorder
