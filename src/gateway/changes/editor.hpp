#pragma once

#include "gateway/changes/enroller.hpp"
#include "gateway/query/locator.hpp"

namespace tickrec::gateway {

// Edits marks. An edit is safe to repeat.
class Editor {
 public:
  Editor(Locator& locator, Proposer& proposer, Enroller& enroller)
      : locator_(locator), proposer_(proposer), enroller_(enroller) {}

  os::Task<protocol::EditMark::Reply> edit(Receipt receipt, protocol::EditMark request);

 private:
  Locator& locator_;
  Proposer& proposer_;
  Enroller& enroller_;
};

}  // namespace tickrec::gateway
