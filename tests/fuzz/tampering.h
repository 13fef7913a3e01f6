#pragma once

#include <google/protobuf/message.h>

#include "base/bytes.h"
#include "base/sampling/random.h"

namespace ferry::fuzz {

// One change to a message of any type, such that it still parses.
struct Tampering {
  static Tampering draw(Random& random);

  void apply_to(google::protobuf::Message& message) const;
  void apply_to(std::string& bytes) const;

  uint32_t choice;  // Of the field, the place in it, and the kind of change.
  uint32_t value;
};

}  // namespace ferry::fuzz
