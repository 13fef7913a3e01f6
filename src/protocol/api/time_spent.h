#pragma once

#include "protocol/explanation.pb.h"

// Arithmetic on the seconds of explanation.proto.
namespace ferry {

// Sums a message's fields, which must all be seconds or messages of seconds.
double total_seconds(const google::protobuf::Message& times);

void add_seconds(const google::protobuf::Message& times, double weight,
                 google::protobuf::Message& sum);

}  // namespace ferry
